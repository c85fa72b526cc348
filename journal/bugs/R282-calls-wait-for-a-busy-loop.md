# R282: an actor's calls are slow while a coroutine computes on its thread's loop

**How it shows.** With no fault a call takes 9 to 25 ms, where it took 3 to 10 (*measured* at a load of 60). Many calls at once are hardly slower.

**Found by** programs written to test the fix for [R65](R65-calls-hand-work-to-a-threads-loop.md), which had caused it.

**Cause.** That loop now runs in turns, so each call waits for it to hand over.

**Still open.** `tests/bugs/concurrency/calls_wait_for_a_threads_busy_loop.py` shows it. That fix stays, since without it such an actor could die in its replay.

**Tried.** To release the interpreter's lock in each round gave nothing. To hand over in each round as well, if anybody waits, gave 7 to 18 ms for 9 to 24. But a call beside native work took 4 ms for 1.4,
and 200 at once up to three times as long (one run each). Both were undone.
