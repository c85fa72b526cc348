# O1113: `stop` missed a job's work after a restart

**How it showed.** It said that there was nothing to stop, and the tasks ran on.

**Found by** the tester of the operator's tools.

**Cause.** Only the nodes' memory said that an ID was a job's.

**Fix.** `submit` saves a note of that. A job of an earlier release is known by its result.

**Test.** `jobs/stop_misses_work_after_restart.py`.

**Cost.** One more save for each `submit`.
