# S3: a founder with a damaged file founded a second cluster

**How it showed.** One bit flipped in `coordinator/cluster`, and the founder was started as it first had been. It founded a cluster on top
of its old log, with the same key and address, and one named actor answered in both.

**Found by** the audit of `d39d859`.

**Cause.** A damaged file counted as none, and a node with none founded.

**Fix.** A node founds only if it has no log, no blobs and no coordinator's file. One whose file is unreadable says so and waits: the leader
calls a dead founder, and so do voters that have restarted. The file holds its record twice, since a cluster of one has nobody to learn
it from. A node that meets another cluster with the same key logs an error. See also [S1](S1-old-founder-disk.md).

**Tests.** `membership/damaged_file_founds_second_cluster.py` and `damaged_founder_splits_the_account.py`;
`a_founder_whose_file_is_unreadable…` and `a_lone_node_survives_a_flipped_bit…` in the coordinator.

**Cost.** Each write of that file is twice as long (not measured). Its format has changed.

**An empty folder, with the key kept elsewhere.** Started without `--join`, such a founder still made a second cluster at the same address, and the two ignored each
other for good. After a power cut the first then had no quorum. Now a cluster that has only ever had one node gives itself up, as [a fork](S1-old-founder-disk.md) does, when a
larger one with the same key says that its founder had that address. The test is `membership/empty_founder_disk_founds_second_cluster.py`. One in the coordinator had
required the second cluster to last, and now does so only at other addresses. The cost: to begin anew at an address while old nodes still run, use a new key.

At first that also took a cluster with `--copies 1`, which works alone: a retired machine that was switched on had it set aside all that it had acknowledged
(`membership/retired_node_takes_over_new_cluster.py`). Only one that needs a second machine to save, and so has nothing to lose, now gives itself up. With `--copies 1` both
log an error and are left as they are.

**Until the first cluster called,** the second answered as an empty one, and stayed for good if a new machine joined it. Now a key that has founded a cluster founds no
other without `--found` (`membership/emptied_founder_answers_alone.py`). See [old disks](../old-disks.md).
