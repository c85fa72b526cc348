# R272: a cancelled call was rolled back after others had seen it at work

**How it showed.** A plain actor's generator had given three items, and was cancelled. Its node died before it ended, and the actor came back without what those had shown.
Another call had added to a second actor, and never took that from its own.

**Found by** programs written to test the core's promises, and the second case while fixing the first.

**Cause.** A cancelled call that no worker has was taken not to have begun.

**Fix.** If it has made a call, given an item or had a savepoint, it is run again. Its worker hears of the cancellation once it has begun and has repeated its items (`is_owed`).

**Test.** `tests/bugs/steps/cancelled_call_had_been_seen_at_work.py`.

**Cost.** After such a failure its error waits for the actor to come back, and for the call to end.

**What stayed open.** If only its worker has died, it is still skipped: `tests/bugs/steps/cancelled_calls_worker_is_killed.py`. To cancel a stuck call and kill its worker is how one frees its actor, and it would be stuck again.

**Second fix.** Such a call is run again, is given a second to end, and is then [unwound](../unwinding.md). So it is after `kill(no_restart=False)`.
