# R85: an interrupt left a lock held for good, with no failure at all

**How it showed.** A task that had started a thread was interrupted by a signal as it looped over `with lock:`. The lock stayed held in 21 tries of 50, and in none in plain Python.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** [R82](R82-order-of-locks.md) put Python code between the taking of a lock and the block that gives it back, and a signal's handler can raise there.

**Fix.** The native call that takes the lock also notes that it has, and the lock is released if anything raises after that (`_worker/inputs/locks.py`).
The order no longer has a lock of its own, either. A handler or a finalizer could have waited for the user's lock while it held that one, though no such deadlock was seen.

**Test.** `test_an_interrupt_leaves_no_lock_held`.
