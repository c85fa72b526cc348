# O7055: slurm end is saved as a commands failure

**Found by** a tester of 0.3.0. LOST run. One ordinary fault: the end of an allocation, under a real Slurm. A job under `upwell slurm --resume` has tasks that each run a command with `check=True`. The allocation is cancelled, so Slurm sends SIGTERM to every process. The command prints "the job is parked". But a task has by then saved "died with SIGTERM" as its result. In the next allocation the job fails with that CalledProcessError, and the launcher deletes the nodes' folders and the key, so all of the run's state is gone. It should go on to its end. It is a race, so up to twelve allocations are ended. With `--control` the tasks sleep instead, and the run survives all twelve.

**Cause.** A worker guards against this only in its own handler of the signal (`die_with_children`, crates/recorder/src/preemption.rs). Slurm signals one process after another. If the child is first, the worker reaps it and reports before its own signal comes, and the nodes live on for up to 0.5 s (python/upwell/_commands/slurm/parking.py, `_follow`), which is time enough to save that.

**Fix.** That of [S7004](S7004-shutdown-of-a-machine-counts-as-a-crash.md). [A machine that shuts down is a lost machine](../shutdowns.md). So is one whose allocation ends.

**Test.** `tests/bugs/deployment/slurm_end_is_saved_as_a_commands_failure.py`.
