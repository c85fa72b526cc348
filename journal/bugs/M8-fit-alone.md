# M8: tasks that each fit in memory kill one another

**How it showed.** Tasks that each fit in memory, but not together, raise `WorkerCrashedError`.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** The kernel's kill counts as any crash does, and the retry starts at once beside the same neighbours.

**Fix.** A `SIGKILL` is known to be the kernel's if its count of such kills, in the node's cgroup, has risen. The node then looks which other workers have an eighth of what the victim had.
Idle ones are ended. The functions of the others are *hungry*, and only as many such tasks run at once as have survived. That death uses no retry, unless the task allows none.
One more is let in after sixteen have finished for each place. See `crates/node/src/shard/execution/memory_kills.rs`.

**Not taken.** To have the retry reserve more `memory` needs no new rule in the scheduler, but a blocked parent would keep what its child needs, for ever.
Under this limit a task never waits for one that is less deep, or that has been blocked for five seconds.

**Test.** `tests/bugs/memory/tasks_that_fit_alone_die_together.py`.

**Cost.** A task that is held back keeps its core, and does not move to another node. Each node learns for itself, by kills. A task that reserves `memory` is spared both.
