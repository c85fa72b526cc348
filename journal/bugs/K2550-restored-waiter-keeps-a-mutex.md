# K2550: a restored waiter for LMDB's lock could never give it up

**Found by** CI, once, in `jobs_take_turns_at_a_lock_through_kills.py`. Thirty more rounds of that did not show it, so the cause was found by reading. It fits all that CI printed, but that run left no stacks.

**How it showed.** After a worker was killed, both writers of an LMDB file hung, and so did a new task.

**Cause.** A snapshot was taken while its thread waited in `pthread_mutex_lock`. The C library had the thread's ID in a register. The restored thread, with a new ID, wrote the old one into the mutex, and was refused when it unlocked.

**Fix.** A thread that has been restored inside the call puts its present ID in the mutex. Two narrower gaps of the same kind are closed too, with no test: a thread restored just after taking the mutex,
or just ahead of giving it up, now waits until its process has it again.

**Test.** `waiter_for_a_mutex_is_restored.py`, which hangs without the fix.
