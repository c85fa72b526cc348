# R22: an actor whose thread ran an event loop with timers died of its replay

**How it showed.** A thread did `asyncio.run` of a coroutine that slept and counted. A replayed call read another count, and the actor was ended.

**Found** during the work on these fixes. The check that showed it is not recorded.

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

**Test.** `tests/bugs/concurrency/own_coroutines_wake_in_another_order.py`.

**Cost.** About 60 bytes of the step's inputs for each wake-up. A replay of `asyncio.wait` or `as_completed` waits as long as the first run did.

## A thread that follows a child's output

It took no turn for a line, so a call that counted the lines so far counted others in a replay. It now takes one for each read (`_worker/overlap/following.py`). A replay is given the old lines at once, since the new child may take hours to
print as many. They are read behind its back, and it waits for that only when it does something else than read on.

**Test.** `tests/bugs/processes/thread_follows_a_childs_output.py`.

**Cost.** A turn for each read. A replay of 100,000 lines took under 3 s.

## Callbacks from other threads

A reply that showed the order of `call_soon_threadsafe`'s callbacks ended the actor. A first attempt made a wake-up of each, but one that was held back was overtaken by what its thread handed over next in another way.

Now each is a wake-up, named by its thread's branch, and all that a thread hands over keeps its order behind one that is held back. A library's own threads give theirs no name, since they share out work as they come:
when they did, a replay of five calls that used anyio took 5 to 8 s and not 0.2. A replay does not wait for a thread or a piece of work that has ended, nor for any once another has handed over more than it first did.

**Test.** `tests/bugs/concurrency/own_loop_is_called_by_threads.py`.

**Cost.** In two runs on a crowded machine, 100,000 callbacks took about 5 s and not 1.4, and their replay 12 s and not 1.6. A branch's callbacks beyond that many are not recorded.

## Orders that are not recorded

The order of a loop's coroutines is not recorded if they are woken by a server in the loop, by a library's socket or thread, or by `add_reader`. [The net](../the-net.md) notes such a socket, so the actor is saved with its reply, and `tests/bugs/network/own_loop_is_woken_by_sockets.py` is right. One that cannot be saved still dies of a reply that shows the order.
To make a wake-up of each call of a reader was tried. That program's replay then hung, in two runs of two: one read took what two had, and the loop waited for the second. The bytes would have to be recorded too, and they are read by any means.

Nor is it recorded under `uvloop` or `nest_asyncio`, which run their rounds themselves. Nothing has been tried for those. For a loop that an actor's thread runs outside any call, see [R65](R65-calls-hand-work-to-a-threads-loop.md).

## It came back with cuts

`own_coroutines_wake_in_another_order.py` failed in 3 runs of 45 with [cuts](../state-with-outputs.md), and in none of 68 without. We took it for a wake-up that was not recorded, and thirty more runs showed nothing.
So we recovered three such actors at a time, on two cores, and printed both runs' orders. In two of the first three failures the wake-ups were the same, and the *random numbers* were not.
A log of every draw then showed two calls swapping theirs.

**Cause.** An actor's calls drew from one stream. A call's own loop can be preempted between two coroutines, where no replay finds the place again. That needs a turn of over 5 ms, and a cut's pause counted as part of one.

**Fix.** Each branch of such a call has a state of its own, as a task's have (`_worker/randomness/streams.py`). And a cut's pause is no part of a turn.

In the third failure a ticker's last tick came one wake-up earlier. That was not traced. A cut in reserve covers it, where one can be had.

## Requests in flight

An actor that went on from that cut met a connection error in each request that had been in flight. Each is now made again, as a replay would make it: by `http.client`, httpx and aiohttp, and whether its head or its body was awaited.
What had been read must come the same. The test is `tests/recovery/test_requests_in_flight.py`. Its synchronous cases failed at first, since a restored thread met its error before the restore had been counted:
[K862](K862-thread-before-the-takeover.md)'s fix cured that. Loops that run their own rounds [have cuts](R804-race-in-a-librarys-pool.md).

**Still open.** With all of that, `own_coroutines_wake_in_another_order.py` failed once in about twenty runs. It did not yet print the error. The run took 20 s longer, which suggests a call that timed out.

## A timeout that ran during the replay of others

One run of 64 at a load of over 100 then showed an error: httpx's `ConnectTimeout`. We first blamed the test's server, whose backlog is five. But the kernel counted no overflow in seven runs, even on one core.

**Cause.** An open call makes its unanswered request again as soon as its replay comes there. It then waits for its next turn behind the replays of other calls, and its loop stands still while the client's timeout runs.

**Fix.** A loop's timeouts are put off by the time that its thread has waited for a replay (`put_off_timeouts`). Sleeps and recorded timers are not, since each thread's delay would then lengthen the others'.

**Test.** The last in `tests/recovery/test_requests_in_flight.py` timed out in two runs of three, and now in none of twelve.

**Still open.** That was a real fault, but not the only one: with the fix, the program passed 36 runs of 36, and gave `ConnectTimeout` again in one of another 12, at a load of 100.
Nor was the call that stood still ever explained. It may only have been slow: the program takes 15 s on two free cores and a minute on two shared ones, and waits 20 s for each call.

## A timeout that ran during a save

At a load of 100 the program timed out before its kill, with every loop waiting in `connect` for a snapshot. So a call that "stood still" can be mere slowness: each of its connections and commands takes a snapshot. The same wait explains `ConnectTimeout`, which is [R7505](R7505-save-uses-up-a-loops-timeout.md). `ReadError` was not seen again, and is not traced.
