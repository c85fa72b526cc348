# R932: a replay of coroutines that await refs stood still, and raised

**How it showed.** A task ran 30 coroutines that each slept, and then awaited a task and a call. After its node's death the replay stood still for a minute, early on, and raised `NondeterminismError`:
it had "asked for a future over a minute later than the first run".

**Found by** `test_calls_that_race_within_a_task_take_effect_once[from_coroutines]`, once, on Python 3.10 and an overloaded machine.

**Cause.** A replay kept to two orders, that of its futures and that of its loop's wake-ups. Each held back what the other might be waiting for, and gave up after a fixed time.
So any replay that took a minute to come to its next `await` raised this error, though it had not differed.
The loop's limit was worse: if a ref's value took 30 s to come back, timers overtook it. A task that counted its naps until then sent 1 and returned 38.

**Fix.** An awaited ref is ordered by its loop alone (`_core/ref_futures.py`), and a replay waits for it without limit (`_worker/replay/wakeups.py`). No `await` on such a loop can raise that error now.
A future from `ref.future()` still has a limit, since a replay that differs may never ask for it. That has grown by twenty times what the first run took, where before a task could not compute for a minute between two futures.

**Tests.** Three in `tests/recovery/test_inputs.py` shorten the limits and slow the replay. The first gave the very same error before the fix.

**What we never learned** is why that one replay was so slow. It did not recur in 1,337 replays, or in 48 more with four deaths for each task. By reading we found no way for the two orders to contradict each other.
A wrong guess was that a second attempt leaves a future in the log twice: it can, but that would give a wait and no error. Jobs [have stood still](N970-constructor-stands-still.md) for as long on other crowded machines.

**Cost.** A flag in the log for each `await`, in place of an entry. Not timed.
