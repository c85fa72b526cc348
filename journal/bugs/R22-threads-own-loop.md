# R22: an actor whose thread ran an event loop with timers died of its replay

**How it showed.** A thread did `asyncio.run` of a coroutine that slept and counted. A replayed call read another count, and the actor was ended.

**Cause.** Such a loop waits in `select`, which is no synchronisation point. So the thread was preempted once, and ran without turns from then on.

**Fix.** It takes a turn as each of the user's `asyncio.sleep`s ends (`_worker/overlap/own_loops.py`). Not once its loop serves a socket or is given work by another thread, since a replay
may then sleep more or less often, and would wait for a turn that never comes.

**One that used `to_thread`** now and then hung in its replay. The locks that asyncio takes for its futures counted as the user's, and how many there are depends on which thread is first.
They are now a library's, and what the loop has read is logged with the next output of any strand.

**Tests.** `test_the_timers_of_a_threads_own_event_loop_fire_between_the_same_calls` and `test_a_threads_own_event_loop_may_use_an_executor` in `tests/recovery/test_threads.py`.

**Cost.** A turn for each sleep.

## Still open

A thread that only reads a child's pipe takes no turn for a line, so a call that counts the lines so far may count others in a replay (`tests/bugs/reruns/thread_follows_a_childs_output.py`). With a turn for each, the replay would
wait for the new child to print as many, which may take as long as the first did, or for ever. Nor is it recorded in which order the coroutines of a call's own `asyncio.run` wake from their sleeps
(`own_coroutines_wake_in_another_order.py`). Either ends an actor whose reply shows it.
