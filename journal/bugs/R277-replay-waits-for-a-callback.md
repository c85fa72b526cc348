# R277: a replay waited 30 s for a thread's callback, in each run of a loop

**How it showed.** A thread reported progress by `call_soon_threadsafe` whenever that had changed, so a replay had fewer reports. Twenty runs took minutes, and not under a second.

**Found by** programs written to test the fix for [R22](R22-threads-own-loop.md), which had caused it.

**Cause.** The loop was held for the callback, and the thread waited for the loop. Each run began with its full patience.

**Fix.** It waits over two seconds only while other threads are computing. Each wait in vain halves the next in that process, down to 0.1 s beyond twice the time that it first took.

**Test.** `tests/bugs/concurrency/threads_callback_never_comes.py`.

**Cost.** That replay still takes 4 to 7 s. A callback that comes later than those limits loses its place in the order.
