# R1411: uncommon clocks, and the standard library's dates, were not recorded

**Found by** the tester of the core.

**How it showed.** Actors that had replied with `CLOCK_MONOTONIC_RAW`, `CLOCK_BOOTTIME`, `CLOCK_TAI` or a cookie's expiry died in their replays. An evicted task returned another stamp than it had sent.

**Cause.** Lists said what to record: four clocks, and nine modules of the standard library.

**Fix.** Every clock is recorded, and so is the wall clock wherever the standard library reads it. Only that library's timeouts, which use monotonic time, go by the present.

**Test.** `clocks/other_clocks_kill_their_actors.py`.

**Cost.** About twenty bytes for each reading of an uncommon clock, which is never estimated.
