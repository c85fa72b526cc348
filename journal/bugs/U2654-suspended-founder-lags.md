# U2654: a suspended founder's monotonic time stays behind

**Found by** the tester of the operator's tools.

**How it shows.** The founder's machine is suspended for six seconds, and its monotonic clock stands still. Its workers then read six seconds less than the others, and so do those of a node that starts later.

**Cause.** Workers on the founder's boot have no offset, and that boot's clock wins every comparison (`crates/runtime/src/net/shared_clock.rs`).

**Fix.** The founder's exception is gone, which leaves one rule: the clock that has been counted for longer is right. A machine that stood still has counted less. Nodes compare again whenever a wall clock jumps against its monotonic one, as it does after a suspension.
A worker no longer works anything out from boots. It adds the offset that its node gives it, and a recorded reading looks for a later one in the node's shared memory every 100 ms.

**Rejected.** To restart the workers of a node whose offset has moved: a virtual machine's migration would then cost every actor a recovery. A new frame for them: an older release's image would not know it.

**Cost.** A comparison in each recorded reading of the monotonic clock. Until the wall clock has been put right or a link is made again, nothing shows the pause.

**Tests.** `clocks/suspended_founder_lags_for_good.py` and `clocks/running_actor_lags_after_a_suspension.py`. The second fails at 0.2.0 too, on any machine.
