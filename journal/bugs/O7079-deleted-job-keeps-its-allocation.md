# O7079: deleted job keeps its allocation

**Found by** a tester of 0.3.0. A user ends the job of `upwell slurm --resume` by `upwell stop JOB && upwell delete JOB`, as a message of `submit` advises. No fault. Seen: the command stays, with all its machines idle. By reading, it then has Slurm requeue it at each time limit, without end. Right: it exits. The control only stops the job. Slurm's variables stand in for srun.

**Cause, from reading.** `_commands/slurm/parking.py:256-260` waits for a row with an `exit_status`. It looks only once `upwell logs -f` has ended, a second or more after the job, and takes a missing row for a cluster that does not answer.

**Fix.** None yet. The tester proposed: tell the two apart, and treat a job that has gone as stopped.

**Test.** `tests/bugs/deployment/deleted_job_keeps_its_allocation.py`.
