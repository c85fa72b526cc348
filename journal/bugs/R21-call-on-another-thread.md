# R21: a replay ran a call on another of its actor's threads

**How it showed.** An actor with `max_concurrency=3` kept a generator for each thread in a `threading.local`. Its replay gave other replies, and it died.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Any free thread of the pool took the next call.

**Fix.** A call's first turn names its thread, and a replay gives it to that one (`_worker/overlap/threads.py`). New calls keep off the threads that have old ones yet to come.

**Test.** `test_each_call_is_replayed_on_the_thread_that_it_had` in `tests/recovery/test_threads.py`.

**Cost.** A few bytes for each call.
