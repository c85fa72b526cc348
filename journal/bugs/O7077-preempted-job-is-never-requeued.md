# O7077: preempted job is never requeued

**Found by** a tester of 0.3.0. A job of `sbatch --requeue` runs `upwell slurm --resume`, in a partition with `PreemptMode=REQUEUE` and a `GraceTime`. It is preempted. It takes one ordinary fault. The data is safe. Seen, on Slurm 22.05: the job is FAILED, with no restart. Right: it is PENDING again. The control's partition has no `GraceTime`.

**Cause.** Slurm sends SIGTERM as the grace time begins, and requeues only a job that is still there as it ends.

**Fix.** The nodes end at once, but the first machine's command stays while Slurm says that the job is running, preempted and may be requeued. To call `scontrol requeue` would free the machines sooner, but would override a partition that cancels.

**Test.** `tests/bugs/deployment/preempted_job_is_never_requeued.py`.
