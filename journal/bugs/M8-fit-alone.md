# M8: tasks that each fit in memory kill one another

**How it showed.** Tasks that each fit in memory, but not together, raise `WorkerCrashedError`.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** The kernel's kill counts as any crash does, and the retry starts at once beside the same neighbours.

**Still open.** `tests/bugs/limits/tasks_that_fit_alone_die_together.py` shows it. No fix has been tried.
