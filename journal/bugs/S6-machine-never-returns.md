# S6: after a power cut, one machine that never returned stopped the cluster

**How it showed.** Four machines of five came back with their own disks, and nothing was answered. With seven, each shard that had a copy
on the missing one waited for ever, and `upwell forget` was refused.

**Found by** the audit of `d39d859`.

**Cause.** A council's recovery needed every voter, and a shard needed an offer from each of its last copies. Both were there to outvote
old disks, and no node knew whether its own was one.

**Fix.**
- Before a node vouches for anything, it notes how far its disk goes in a file in `/dev/shm` (`node/src/watermarks.rs`). No copy of the disk has
  these *watermarks*, and they end with the machine's boot. A later life whose disk reaches them is *sure* to have lost nothing.
- A recovery needs a majority of voters that are sure, or else all of them. Promises go to disk, since two quorums may differ. Any voter may
  convene. See [A3](A3-four-of-five.md).
- A shard goes on from one copy that is sure, or else from the furthest of all. That holds for both kinds of durability.
- Nodes come back one by one, and each used to shorten the list of last copies, until it named only the missing node and one other. So
  when a copy has restarted unnoticed, or all voters have, the backups must be proven again before the shard saves. Until then the list stays.
- Where that is not enough, the voters log whom they wait for. `upwell forget NODE` says that the node is gone, and needs no view. Half of the
  voters then go on, and a shard goes on from any one copy.

**Tests.** In `membership/`: `all_killed_one_of_three_gone.py`, `memory_durability_one_machine_gone.py`, `two_old_disks_outvote_a_late_one.py`, and with
`upwell forget` `power_cut_one_machine_gone.py` and `power_cut_one_copy_gone.py`. In the coordinator, `after_all_are_killed_every_shard_goes_on…` and its
neighbours. The simulator's `--outage` has a machine that never returns, and one old disk or two. Both models check the rules with two bad disks.
Every search of replication was run once with watermarks, and passed, as did three killed voters with two conveners and a bad disk. They are too slow to keep.

**Cost.** A write to `/dev/shm` whenever a copy's log grows, a sync for each promise, and one more view before a shard saves after such a restart
(none measured). A page of `/dev/shm` for each node, until `upwell down`, a reboot, or a thousand newer ones. The coordinator's file and messages have changed.

**A fix that was undone.** It went on from any two copies 3 s after the last offer, and from four voters of five, which outvotes one old disk.
But two old disks then wrote over a good one that was late. With `memory` durability, so did two machines that had lost power. The model and the
simulator had been made to excuse the second. Waiting had lost neither, so that was a weaker promise. The excuses are gone.

**Not taken.** A boot ID in the folder does not show that the folder was put back from a copy. A mark that a clean stop leaves on the disk is
copied with it, and says nothing of what later lives have promised.

**What no system can fix,** and the guarantees now say so. After the machines themselves have restarted, a voter or a copy that stays away is waited for, until `upwell forget`.
So is a voter after all have been killed, since [S24](S24-moved-folders-come-back.md) was fixed. That is [as users are told](S20-nobody-said-what-to-run.md). So it is in a container that has been given a new `/dev/shm`.
No rule can do better and keep the data.
Take a shard on A, B and C, and two runs:
1. Power fails at time *t*. All return with their own disks, but for C, which is gone.
2. The disks of A and B are copied at *t*, block by block. The shard saves a record, which touches no other disk. Power fails. A and B return with the copies, and C is late.

Until C returns, every node has the same disk and memory in both runs, and hears the same. So a rule that goes on in the first does so in the second, and
answers without a saved record that C still has. With `memory` durability no copies are needed: A and B lose a mirrored record with their power, while
C is only killed. For voters, read a view that the smallest majority has committed. A longer timeout changes nothing, as C may be later still.
Going on would be right far more often than wrong. But waiting costs one command, and the other mistake cannot be undone, so we keep the data.

That run has two old disks, which the guarantees allow for: they give up only when all copies are old. Two voters of three are not safe even from one. A and C evict B, and save
a record. A returns with a disk from before that, B with its own, and C is late. Telling a copied folder by its inodes would miss a copy of the device, which is what a snapshot is.

The model does not cover exactly half of the voters going on.

**Found later: the IDs of a forgotten node were refused.** After `upwell forget`, `ObjectRef.from_hex` raised `ValueError` for every ID that
the node's shard owns, though the shard lives on. The client took the list of nodes, which leaves out the forgotten, for the list of shards.
`Reply::Cluster` now has the shards too, which is a change of protocol. `membership/id_of_a_forgotten_node.py` shows it.
