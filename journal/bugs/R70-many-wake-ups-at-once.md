# R70: a task whose own loop had thousands of coroutines took minutes, with no failure

**How it showed.** `asyncio.run` of 5,000 `to_thread`s took 7 s in a task, and 0.6 s in plain Python. The time grew with the square of the count, for sleeps and timers too.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Each [recorded wake-up](R22-threads-own-loop.md) says whether the loop had other work, and looked for that through the whole queue, where all the other wake-ups stood.

**Fix.** It looks only at what has been queued since it last did (`_Order._is_busy` in `_worker/inputs/wakeups.py`). The same 5,000 take 0.7 s.

**Test.** `tests/bugs/concurrency/own_loop_wakes_thousands_at_once.py`.

**Cost.** None.
