# O7079: deleted job keeps its allocation

**Found by** a tester of 0.3.0. A user ends the job of `upwell slurm --resume` by `upwell stop JOB && upwell delete JOB`, as a message of `submit` advises. No fault. Seen: the command stays, with all its machines idle. By reading, it then has Slurm requeue it at each time limit, without end. Right: it exits. The control only stops the job. Slurm's variables stand in for srun.

**Cause.** A missing row was taken for a cluster that does not answer.

**Fix.** The listing says whether it is whole. A job that is missing from a whole one counts as stopped.

**Test.** `tests/bugs/deployment/deleted_job_keeps_its_allocation.py`.
