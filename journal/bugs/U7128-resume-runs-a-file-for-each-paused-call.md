# U7128: resume runs a file for each paused call

**Found by** a tester of 0.3.0. TWICE, silent. No fault. Four calls of one threaded actor meet the same bug, and the job is listed as paused by one error. One `upwell resume --run FILE`, whose file is `self.rate /= 2`, says "It has been run". The rate is then 1/16. It should be 1/2. With `--control` only one call has raised, and it is.

**Cause, from reading.** Each paused step hears the answer and runs the file by itself (`Mender._pause`, python/upwell/_worker/steps/mending.py:124). So a file that saves or sends something also runs in each of a hundred paused tasks (not tried).

**Fix.** None yet. The tester proposed: run an answer's file once in each process, and have the command say in how many places it has run.

**Test.** `tests/bugs/mending/resume_runs_a_file_for_each_paused_call.py`.
