# O7074: array member requeues the whole sweep

**Found by** a tester of 0.3.0. A sweep is a Slurm job array, and each member is `upwell slurm --resume`. One member asks to be requeued, and all are. It takes no fault: the last member nears its time limit, or gets USR1, as here. Seen, on a real Slurm: a member that had finished runs its batch script again, and a running one is killed and loses its machines. Right: only the member that was signalled starts again. The control signals a member that is not the last.

**Cause, from reading.** `_commands/slurm/allocation.py:75` gives `scontrol requeue` the value of `SLURM_JOB_ID`. The last member has the array's own ID there, which to `scontrol` and `squeue` means every member. So `time_left_s` (line 67) may read another member's time too.

**Fix.** None yet. The tester proposed: in an array, name the job as `${SLURM_ARRAY_JOB_ID}_${SLURM_ARRAY_TASK_ID}`, in both places.

**Test.** `tests/bugs/deployment/array_member_requeues_the_whole_sweep.py`.
