# K372: a dead worker's resource tracker removes the segment of its restored actor

**How it showed.** An actor with a `SharedMemory` of its own had its worker killed. In 2 runs of about 100 the test failed. In the one whose output was kept, the next call raised `FileNotFoundError` for the segment.

**Found** while fixing [K370](K370-restore-overwrote-anothers-segment.md), whose test at first killed the actor twice.

**Cause.** A restore takes over a segment that is still there ([K255](K255-restore-overwrote-shared-memory.md)). Nothing made it wait for the dead worker's tracker, which may remove that just afterwards.

**Fix.** A pickle names the tracker, and a restore first waits for that to end, for up to five seconds.

**Test.** `shared_memory/slow_tracker_removes_shared_memory.py`.

**Cost.** That wait, which is taken in full beside a frozen worker on the same machine. Not measured otherwise.

**What was left open.** A tracker may be later still, as when a child of the dead worker keeps it alive: `shared_memory/late_tracker_removes_shared_memory.py`. To wait without limit would hang the actor. A segment that the code has taken from the tracker is safe, until a restore has had to make it again.

**The later fix.** A restore waits a second for the tracker, and then kills it.
