# O7077: preempted job is never requeued

**Found by** a tester of 0.3.0. A job of `sbatch --requeue` runs `upwell slurm --resume`, in a partition with `PreemptMode=REQUEUE` and a `GraceTime`. It is preempted. It takes one ordinary fault. The data is safe. Seen, on Slurm 22.05: the job is FAILED, with no restart. Right: it is PENDING again. The control's partition has no `GraceTime`.

**Cause, from reading.** Slurm sends the step SIGTERM as the grace time begins, and requeues only a job that is still there as it ends. `_commands/slurm/parking.py:276-281` exits with 75 at once, so to Slurm the job has failed by itself.

**Fix.** None yet. The tester proposed: at SIGTERM, call `scontrol requeue` if `scontrol show job` has a `PreemptTime`.

**Test.** `tests/bugs/deployment/preempted_job_is_never_requeued.py`.
