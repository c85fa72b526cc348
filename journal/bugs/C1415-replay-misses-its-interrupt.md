# C1415: a task that was cancelled while it was evicted got no `KeyboardInterrupt`

**Found by** the tester of the core.

**How it showed.** With no fault, its `get` raised its child's `TaskCancelledError` instead, so its handler never gave a licence back.

**Cause.** The interrupt waited for the replay to block again. But the child had been cancelled at once, so it never did.

**Fix.** A replay that reads a cancellation tells its node (`Op::ReadCancellation`). If it has caught up, and is cancelled itself, it is interrupted in that `get`. The same goes for a task that has lost its worker.

**Test.** `steps/evicted_task_misses_its_interrupt.py`.

**Cost.** A new request, and one round trip for each cancellation that a replay reads.
