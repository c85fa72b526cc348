# S6: after a power cut, one machine that never returned stopped the cluster

**How it showed.** Four machines of five came back with their own disks, and nothing was answered. With seven, each shard that had a copy
on the missing one waited for ever, and `upwell forget` was refused.

**Cause.** A council's recovery needed every voter, and a shard needed an offer from each of its last copies. Both were there to outvote
one old disk, which takes fewer.

**Fix.**
- A recovery needs a quorum that meets every majority in more than one machine: four of five, three of four, all of three. Promises now go
  to disk, since two quorums may differ. Any voter may convene. See [A3](A3-four-of-five.md).
- A shard goes on from two sound offers, 3 s after the last, or from one copy that has not restarted.
- Nodes come back one by one, and each used to shorten the list of last copies, until it named only the missing node and one other. So
  when a copy has restarted unnoticed, or all voters have, the backups must be proven again before the shard saves. Until then the list stays.
- Where that is not enough, `upwell forget NODE` says that the node is gone, and needs no view. Half of the voters then go on, and
  a shard goes on from any one copy.

**Tests.** `cluster/power_cut_one_machine_gone.py` and `power_cut_one_copy_gone.py`; `after_a_power_cut_every_shard_goes_on…` and its
neighbours in the coordinator. The simulator's `--outage` loses a machine in a power cut, with or without an old disk
elsewhere. The models of recovery and of replication have the new rules, and check them with a bad disk.

**Cost.** A sync for each promise, and one more view before a shard saves after such a restart (not measured). The coordinator's file and
messages have changed. Accepting no longer depends on which incarnation promised, so that rule and its tests are gone.

**A first attempt** took two offers as enough and did no more. It failed even with five nodes, for the shortened list.

**Still open.** Two voters of three (`cluster/power_cut_one_of_three_gone.py`) need `upwell forget`, since one of two disks may be old. So does a shard with one copy on the missing machine
and another on an empty disk. Two old disks now outvote a good one that is over 3 s late, where before it was waited for.
Going on with two of three after a timeout would fork the history in silence if one disk were old, the other had
been left behind, and the third were only late.
The model does not cover exactly half of the voters going on.

**Found later: the IDs of a forgotten node were refused.** After `upwell forget`, `ObjectRef.from_hex` raised `ValueError` for every ID that
the node's shard owns, though the shard lives on. The client took the list of nodes, which leaves out the forgotten, for the list of shards.
`Reply::Cluster` now has the shards too, which is a change of protocol. `cluster/id_of_a_forgotten_node.py` shows it.

**Found later: `memory` durability still waited.** With every node killed and one staying down, each shard that had a copy on it waited
for that node or for `upwell forget`, which broke B9. Two offers were not trusted, since what was only mirrored might be on the third
alone. That takes both machines to have lost power or a disk, and nothing tells it from a power cut everywhere, in which the last
milliseconds may go anyway. So two offers are now enough in both modes. The price is that case: two machines lose power while the third
is killed and stays away, and the last milliseconds are lost where waiting would have kept them. Nothing saved is.
Tests: `cluster/memory_durability_one_machine_gone.py`, `two_usable_copies_of_three_are_enough…` in the coordinator, and
`in_memory_two_copies_of_three…` in the model. The model and the simulator excuse that one case too.
