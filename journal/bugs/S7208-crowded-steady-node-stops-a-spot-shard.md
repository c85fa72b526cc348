# S7208: a crowded steady node stopped a spot machine's shard

**Found by** a tester. HANG, with no fault. A steady node with a full disk restarted itself to shed its copies, and a shard was left with one, and saved nothing.

**Cause.** That of [S7206](S7206-full-steady-disks-move-every-copy-to-spot.md).

**Fix.** The same.

**Test.** `tests/bugs/membership/crowded_steady_node_stops_a_spot_shard.py`.
