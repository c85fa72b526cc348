# C1109: a `put_async` that timed out took effect

**How it showed.** A producer retried during a recovery, and its item was delivered several times.

**Found by** the tester of the clients.

**Cause.** A cancellation left the call under way.

**Fix.** It waits for the outcome. If the item is in, it returns, and the cancellation goes to the next `await` unless a timeout has taken it back. A `get` now gives its items back after any interruption.

**Test.** `libraries/queue_keeps_put_that_timed_out.py`. `tests/test_queue.py`.

**Cost.** The event loop is blocked for that wait, as it is when a `get_async` is cancelled.
