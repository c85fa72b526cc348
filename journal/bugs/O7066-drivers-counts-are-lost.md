# O7066: drivers counts are lost

**Found by** a tester of 0.3.0. A driver raises a counter while its node's machine dies. The driver goes on, but the counts of those seconds are gone. Takes: one ordinary fault. Seen: 600 calls of `inc()` in 6 s. The node falls silent half way, as a dead machine does. The total is about 300. No warning is of that. Right: 600, as for a task or an actor.

**Cause.** A driver's updates are notices, which it forgets once they are sent (util/metrics.py, `_OfDriver.send`, and _core/measures.py). Unlike its submissions, they are not sent again to the next node.

**Fix.** That of [S7002](S7002-submitted-job-is-lost.md). Each update has its number on the driver's lease, so it counts once.

**Cost.** One record in the log for each batch of updates.

**Test.** `tests/bugs/jobs/drivers_counts_are_lost.py`.
