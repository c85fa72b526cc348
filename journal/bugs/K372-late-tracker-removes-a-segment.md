# K372: a dead worker's resource tracker removes the segment of its restored actor

**How it showed.** An actor with a `SharedMemory` of its own had its worker killed. In 2 runs of about 100 the test failed. In the one whose output was kept, the next call raised `FileNotFoundError` for the segment.

**Found by** its author, while fixing [K370](K370-restore-overwrote-anothers-segment.md), whose test at first killed the actor twice.

**Cause.** A restore takes over a segment that is still there ([K255](K255-restore-overwrote-shared-memory.md)). Nothing makes it wait for the dead worker's tracker, which may remove that just afterwards.

**Still open.** `commands/late_tracker_removes_shared_memory.py` holds the tracker back, and shows the removal. No fix has been tried. A segment that the code has taken from the tracker is safe, until a restore has had to make it again.
