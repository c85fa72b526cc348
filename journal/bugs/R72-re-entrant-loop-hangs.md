# R72: a replay hung once its loop had been made re-entrant

**How it showed.** A coroutine under `asyncio.run` called `nest_asyncio.apply()`. The first run was right, and its replay never ended.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** That replaces the loop's rounds with its own. A replay [holds wake-ups back](R22-threads-own-loop.md), and lets them go only as one of asyncio's rounds begins.

**Fix.** The record of that run of the loop ends there, and all that is held is let go. From then on the order of its coroutines is not recorded.

**Test.** `tests/bugs/concurrency/own_loop_waits_in_other_ways.py`.

**Cost.** A comparison for each callback.
