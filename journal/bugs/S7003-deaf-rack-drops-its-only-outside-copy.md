# S7003: deaf rack drops its only outside copy

**Found by** a tester of 0.3.0. LOST data, or a HANG for as long as the fault lasts. It takes one rack's failure: its switch stops delivering to it, and the rack never returns. Right: the outside copy takes over. It does in the control, where the rack is cut off in both directions. It was first seen on a hundred nodes, where one such partition of one rack stopped a shard for all of its 20 s.

**Cause, from reading.** crates/coordinator/src/plan/shards.rs:167 (`evict`) and :178 (`demote`) protect the last steady copy, but not the last in another rack. Nor do they ask whether the accuser can hear. So any demotion of that copy, as for a pause of 130 ms, also leaves the shard in one rack for a while.

**Fix.** None yet. The tester proposed: treat the last copy outside the primary's rack as `is_last_steady` does. Or commit a demotion only after a round trip with the primary.

**Test.** `tests/bugs/partitions/deaf_rack_drops_its_only_outside_copy.py`.
