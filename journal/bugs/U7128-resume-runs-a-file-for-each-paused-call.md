# U7128: resume runs a file for each paused call

**Found by** a tester of 0.3.0. TWICE, silent. No fault. Four calls of one threaded actor meet the same bug, and the job is listed as paused by one error. One `upwell resume --run FILE`, whose file is `self.rate /= 2`, says "It has been run". The rate is then 1/16. It should be 1/2. With `--control` only one call has raised, and it is.

**Cause.** Each paused call ran the file.

**Fix.** The first call of an actor to hear of it runs it, and the others wait for that. Which one did is an input.

**Test.** `tests/bugs/mending/resume_runs_a_file_for_each_paused_call.py`.
