# R22: an actor whose thread ran an event loop with timers died of its replay

**How it showed.** A thread did `asyncio.run` of a coroutine that slept and counted. A replayed call read another count, and the actor was ended.

**Cause.** Such a loop waits in `select`, which is no synchronisation point. So the thread was preempted once, and ran without turns from then on.

**Fix.** It takes a turn as each of the user's `asyncio.sleep`s ends (`_worker/overlap/own_loops.py`). Not once its loop serves a socket or is given work by another thread, since a replay
may then sleep more or less often, and would wait for a turn that never comes.

**One that used `to_thread`** now and then hung in its replay. The locks that asyncio takes for its futures counted as the user's, and how many there are depends on which thread is first.
They are now a library's, and what the loop has read is logged with the next output of any strand.

**Tests.** `test_the_timers_of_a_threads_own_event_loop_fire_between_the_same_calls` and `test_a_threads_own_event_loop_may_use_an_executor` in `tests/recovery/test_threads.py`.

**Cost.** A turn for each sleep.

## A loop that a step runs for itself

A call did `asyncio.run`, and replied with the order in which its coroutines woke. That was not recorded. Now each wake-up is (`_worker/inputs/wakeups.py`): a timer, a thread's or a ref's future,
and the end of a wait for a stream, a child, httpx or aiohttp. It is recorded with the number of callbacks that had run since the last, and a replay holds it back until then. A library's own callbacks for its input are not counted,
since a replay has others. In an actor with threads each wake-up is also a turn, and asyncio's locks are a library's: such a call that used `to_thread` had died in every replay.

A first version recorded only the wake-ups that had a rival. The last of a group was then let go too soon. It also waited for a timer to fire for real, which that of a `wait_for` that had just succeeded never does in a replay.

A replay's `wait_for` that had succeeded was given no timeout at all. Before Python 3.12 its coroutine was then no task of its own, and so another branch, with other random numbers and times. It is now given an endless one.

**Test.** `tests/bugs/reruns/own_coroutines_wake_in_another_order.py`.

**Cost.** About 60 bytes of the step's inputs for each wake-up. A replay of `asyncio.wait` or `as_completed` waits as long as the first run did.

## A thread that follows a child's output

It took no turn for a line, so a call that counted the lines so far counted others in a replay. It now takes one for each read (`_worker/overlap/following.py`). A replay is given the old lines at once, since the new child may take hours to
print as many. They are read behind its back, and it waits for that only when it does something else than read on.

**Test.** `tests/bugs/reruns/thread_follows_a_childs_output.py`.

**Cost.** A turn for each read. A replay of 100,000 lines took under 3 s.

## Still open

A loop that an actor's thread runs for itself, outside any call, takes turns only as described at the top. The order of its coroutines is not recorded, since such a thread has no branches by which to name them.
Nor is it in any loop, if they are woken by `call_soon_threadsafe`, by a server in the loop, or by another library's socket, or if `uvloop` or `nest_asyncio` runs it. A reply that shows it ends the actor: `tests/bugs/reruns/own_loop_is_called_by_threads.py`.

To make a wake-up of each of the user's `call_soon_threadsafe`s, named by its thread's branch, was tried. That program then passed four times of four. But a callback that is held back can be overtaken by whatever
its thread hands over next in another way. An actor whose threads each ended with `run_coroutine_threadsafe` died in three replays of three, and in none without the change. So it was undone.
To hold back all that a thread hands over, a library's callbacks too, has not been tried.
