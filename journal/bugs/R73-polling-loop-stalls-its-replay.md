# R73: a replay stood still for seconds in each call that had polled

**How it showed.** A call's own loop slept until a thread had set a flag, and then gathered some coroutines. Four such calls took 0.3 s, and their replay 13 s.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** The replay polled less often. It knew that a [wake-up](R22-threads-own-loop.md) was left out only if the same task went on to wait for a later one. Otherwise it waited for each until its patience ran out.

**Fix.** Each is recorded with the place at which it was asked for. Once a replay asks for one, it passes over those before that place that it has not asked for. The same replay takes 0.3 s.

**Test.** `tests/bugs/concurrency/own_loop_waits_in_other_ways.py`.

**Cost.** A few bytes for each wake-up.
