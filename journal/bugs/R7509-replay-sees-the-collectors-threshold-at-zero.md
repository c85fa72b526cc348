# R7509: replay sees the collectors threshold at zero

**Found by** a tester. One killed worker. An actor whose calls overlap scales the collector's threshold, as programs that tune it do. A replay reads 0 for it. The one that only scales it ends up with another threshold, in silence, and the one that also reports it dies of a divergence. Right: both have what they had. The control kills nothing.

**Cause.** The fix of R7503 pauses the collector in a replay by setting its threshold to 0. No release has it.

**Fix.** During a pause `gc.get_threshold` and `gc.set_threshold` go to the value that is put back after it.

**Test.** `tests/bugs/concurrency/replay_sees_the_collectors_threshold_at_zero.py`.
