# R4150: a cancelled task left its worker recording nothing

**Found by** the tests of an attempt at [G2008](G2008-retry-mixes-two-draws.md), which failed in 5 runs of 13 on two crowded cores. A retry read the clock, and no input was counted.

**Cause.** An earlier task's `KeyboardInterrupt` had been raised while `unrecorded` was being entered or left, so the thread's recording stayed paused. The engine uses that block too. No later task on that worker had its inputs or its side effects logged.

**Fix.** The interruption waits 10 ms and tries again, as it does during an import.

**Test.** `test_a_cancel_beside_unrecorded_leaves_the_worker_recording`.
