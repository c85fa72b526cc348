# R71: a read that had timed out took an item in its replay, and dropped it

**How it showed.** A call's own loop polled a child's output with `wait_for(stdout.readline(), ...)`. Its replay lacked lines, and the actor was ended. So it was with `wait_for(queue.get(), ...)`.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** The input came sooner in the replay. The read succeeded, and was then told that it had timed out, as it first had.

**Fix.** A wake-up's record says whether it was cancelled, and a replay does not begin such a read of a stream (`_worker/inputs/wakeups.py`).
Nor does `wait_for` begin a wait for one of asyncio's queues, locks or semaphores that had timed out (`_worker/inputs/completions.py`).

**Test.** `tests/bugs/concurrency/own_loop_waits_in_other_ways.py`.

**Cost.** A few bytes for each wake-up.

**Any other coroutine** that had timed out is begun, since it may have made calls. If it waited for something that is not recorded, it could succeed, and its result was dropped: `timed_out_wait_takes_an_unrecorded_item.py`.
To resume it no more often than at first was tried, and failed, since the item was there at its first step. A task that has had noise now keeps the result, and its loop leaves its record. Nothing can have been shown since that noise
without a savepoint or a cut. An actor is saved with its reply.
