# O7058: slurm resume drops a jobs last tasks

**Found by** a tester of 0.3.0. LOST work, silent. No fault. A script submits a last task, which writes its results, and ends. Under `upwell submit` the task runs to its end. Under `upwell slurm --resume`, which runs "the script as a job", the nodes are killed a few seconds after the script, with time left in the allocation. Their folders are deleted, the status is 0, and nothing says that a saved task never ended. The file should be there. With `--control` the same script is a job on a cluster of `upwell up`, and it is.

**Cause, from reading.** `_follow` (python/upwell/_commands/slurm/parking.py) returns once `upwell logs --follow` has, which waits only for actors' linger.

**Fix.** None yet. The tester proposed: wait until the job has no tasks left, or name in its output those that are dropped, as is done for busy actors.

**Test.** `tests/bugs/deployment/slurm_resume_drops_a_jobs_last_tasks.py`.
