# S7003: deaf rack drops its only outside copy

**Found by** a tester of 0.3.0. LOST data, or a HANG for as long as the fault lasts. It takes one rack's failure: its switch stops delivering to it, and the rack never returns. Right: the outside copy takes over. It does in the control, where the rack is cut off in both directions. It was first seen on a hundred nodes, where one such partition of one rack stopped a shard for all of its 20 s.

**Cause.** crates/coordinator/src/plan/shards.rs (`evict`) and (`demote`) protect the last steady copy, but not the last in another rack. Nor do they ask whether the accuser can hear. So any demotion of that copy, as for a pause of 130 ms, also leaves the shard in one rack for a while.

**Fix.** The last copy outside the primary's rack is never demoted. It is evicted only after a *challenge*: the coordinator raises the view's version, and the primary must ask again under the new one, within 5 s. A deaf primary never hears of that version.

**Cost.** While that one copy is paused its shard saves nothing, until the eviction, where a demotion had ended the wait in about 130 ms. Clusters without `--rack` are as before.

**Test.** `tests/bugs/partitions/deaf_rack_drops_its_only_outside_copy.py`.
