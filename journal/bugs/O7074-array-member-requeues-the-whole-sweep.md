# O7074: array member requeues the whole sweep

**Found by** a tester of 0.3.0. A sweep is a Slurm job array, and each member is `upwell slurm --resume`. One member asks to be requeued, and all are. It takes no fault: the last member nears its time limit, or gets USR1, as here. Seen, on a real Slurm: a member that had finished runs its batch script again, and a running one is killed and loses its machines. Right: only the member that was signalled starts again. The control signals a member that is not the last.

**Cause.** The last member of an array has the array's own number in `SLURM_JOB_ID`, which means every member.

**Fix.** Every question and request names the job as `ARRAY_MEMBER`.

**Test.** `tests/bugs/deployment/array_member_requeues_the_whole_sweep.py`.
