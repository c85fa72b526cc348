# O1123: `stop` missed the tasks of a job's child processes

**How it showed.** They ran on after "The script has been stopped".

**Found by** the tester of the operator's tools.

**Cause.** A child is a driver of its own.

**Fix.** It leaves a note with its job, and `stop` follows those notes.

**Test.** `jobs/stop_misses_tasks_of_child_processes.py`.

**Cost.** None.
