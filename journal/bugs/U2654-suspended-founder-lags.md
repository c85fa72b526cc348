# U2654: a suspended founder's monotonic time stays behind

**Found by** the tester of the operator's tools.

**How it shows.** The founder's machine is suspended for six seconds, and its monotonic clock stands still. Its workers then read six seconds less than the others, and so do those of a node that starts later.

**Cause.** Workers on the founder's boot have no offset, and that boot's clock wins every comparison (`crates/runtime/src/net/shared_clock.rs`).

**Still open.** No fix has been tried. The founder would have to give way to a later clock that it had once agreed with, and workers that are running would need the new offset too.

**Test.** `operator/suspended_founder_lags_for_good.py`.
