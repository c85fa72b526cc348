# O140: Slurm's warning killed a worker's children, and their deaths were saved as results

**How it showed.** A lent job was preempted. A task raised `CalledProcessError` for good, another returned half of a command's output, and an actor that talked to its child died in its replay.

**Found by** programs written to test the operator's tools.

**Cause.** Slurm sends SIGTERM to every process. Workers outlast it, and their children do not.

**Fix.** A worker that hears it kills itself if it has a child that does not ignore it (`recorder/src/preemption.rs`). Its work is then recovered as after a crash. The handler is native, since Python's would
run only after the main thread had seen the child's end. A worker with no such child goes on, as before.

**Test.** `deployment/slurm_preemption_kills_children.py`. Slurm's variables and a signal to each process stand in for `srun`.

**Cost.** Such a task uses a retry, and such an actor a restart, even if its child would have handled the signal and lived.

**Limits.** It relies on the worker being signalled ahead of its child, or before it has reported that child's end. Code that has set its own handler for SIGTERM decides for itself.
