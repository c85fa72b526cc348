# O7058: slurm resume drops a jobs last tasks

**Found by** a tester of 0.3.0. LOST work, silent. No fault. A script submits a last task, which writes its results, and ends. Under `upwell submit` the task runs to its end. Under `upwell slurm --resume`, which runs "the script as a job", the nodes are killed a few seconds after the script, with time left in the allocation. Their folders are deleted, the status is 0, and nothing says that a saved task never ended. The file should be there. With `--control` the same script is a job on a cluster of `upwell up`, and it is.

**Cause.** The launcher took the end of `upwell logs --follow` for the end of the job. It also wrote `output.log` unchecked and unsynced, and removed the data of a run that had failed.

**Fix.** `slurm/outcome.py` waits until every node has answered three times in a row that no program has a task left, and that every job has ended, since a sweep's launcher may submit others and leave. Detached actors are not waited for. `output.log` is then written whole and synced, and `upwell logs` now fails if it cannot write. The data goes only if the status is 0. The cost: a task that can never run now keeps the allocation, with a message, until `upwell stop`.

**Test.** `tests/bugs/deployment/slurm_resume_drops_a_jobs_last_tasks.py`. `tests/test_parking.py` has a full disk, a launcher, and a failed run.
