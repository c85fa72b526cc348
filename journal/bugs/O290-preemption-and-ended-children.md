# O290: Slurm's warning killed a worker whose only child had long ended

**How it showed.** A task or actor had kept a `Popen` and not waited for it. Its lent job was preempted. With `max_retries=0` or `max_restarts=0` it failed for good. Before O140's fix it was drained.

**Found by** programs written to test the fixes to the cluster.

**Cause.** That fix counted a child that had ended, and had not been waited for, as one that the signal would end.

**Fix.** Such a child counts only if SIGTERM may have ended it: it died by that signal, exited with 143, or had a handler for it (`recorder/src/preemption.rs`).

**Test.** `deployment/slurm_preemption_after_a_child_ended.py`.

**Cost.** None.

**One of those three kinds** still cost a retry, however long ago it had ended, since the kernel does not say when that was (`deployment/slurm_preemption_after_a_child_was_ended.py`). Under Slurm a worker now notes
each SIGCHLD, and spares a child that had ended half a second before the warning. One whose end was not noted counts as before. The cost: there, a native `sleep` may be cut short when a child ends.
