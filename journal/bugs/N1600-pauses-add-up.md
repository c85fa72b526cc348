# N1600: every pause held up writes for as long as all earlier ones together

**Found by** the testers of partitions and of the operator's tools.

**How it showed.** After a live backup that froze every node for 25 s, a task's write to a file waited another 25 s. After any later pause of over a second it waited as long again.

**Cause.** Times of two clocks were compared. The write lease asks whether the node has been heard since it woke, by the node's clock. The answer was on the coordinator's, which leaves out every pause.

**Fix.** Heartbeats carry the node's time, so their echo is on that clock too (`coordinator/src/watch.rs`). A round trip still leaves out the node's latest pause.

Two simpler fixes were rejected as unsafe, by reasoning. To add the pauses so far to the last echo would let several short ones make an old echo look new. To keep the lease on the coordinator's clock would do the same for an echo that was sent early in a freeze and came late.

**Test.** `tests/bugs/partitions/one_freeze_delays_every_later_lease.py`: the writes took 25.3 and 26.6 s, and now 0.8 each.

**Cost.** None. Only a heartbeat's sender reads its time, so no format changes.
