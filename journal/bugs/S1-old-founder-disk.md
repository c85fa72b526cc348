# S1: one old disk of the founder erased the good copies of its shard

**How it showed.** After a power cut the founder booted first, from an image taken before the others had joined. An actor with 100
confirmed calls was gone, with no warning.

**Found by** the audit of `d39d859`.

**Cause.** That disk says "a council of one", so the founder recovered alone and began epoch 2. Versions and epochs are bare counters.
Its empty log of epoch 2 then beat the full ones of epoch 1, and after ten such starts its version was the higher too.

**Fix.** Only a recovery can fork a history, so the list of its recoveries names one (`coordinator/src/ancestry.rs`). Every node keeps that
*ancestry* on disk, voter or not, and every message names the last recovery. Two nodes that differ compare their lists.
- No state is adopted from another history, and no node joins one.
- If one machine took a history back to an old state, and it has fewer nodes, it is given up. Each of its nodes moves its data to
  `abandoned-*` in its folder, and joins the other as with an empty disk. So no epoch of a fork is ever compared with a true one.
- Otherwise both are left alone, and each logs an error that names the other.
- A follower takes entries only from its primary's incarnation, and a shard takes no letters from one that its view does not list.

**Tests.** `membership/old_founder_disk_erases_shard.py`; `a_founder_that_has_gone_on_from_its_first_disk…` and `a_fork_is_known_as_one…` in
the coordinator; the simulator's `--outage`.

**Cost.** Up to eleven bytes in each coordination message, and about as many in the state for each recovery. The coordinator's file and
messages have changed.

**Not taken.** Ignoring offers of a later epoch than the view's leaves equal epochs, and a fork that has overtaken. A tag on each epoch
would have changed the log's format, and still needed a rule for which state wins.

**Found in the first fix.**
- Three machines that had been restored from a backup all set their data aside, on meeting one node that had joined later. Now a council's ID
  says whether one machine formed it alone, and only such a fork is given up (`a_restored_backup_is_not_given_up…`).
- If the founder had been stopped for the image, both histories recovered from that state, and the true one gave way to a fork that had
  gained more nodes. In that case only a history of one node is now given up (the table in `ancestry.rs`).
- `abandoned-*` lacked the coordinator's file, so no node could have been started from it (`what_is_set_aside_has_all…`).
- A driver that had outlived the power cut went back to the fork, and was told that its session was lost. It now takes no view that lacks a
  member, and resumes at no restarted node that has such a view (`membership/driver_meets_old_founder_disk.py`). That costs a view at each resumption.

**The founder answered alone meanwhile.** Until it met a node of the true cluster, a new driver or a command found an empty one. A node's
[watermarks](S6-machine-never-returns.md) now name some other nodes of its last view, and a founder whose disk says that it is alone first hears from all of those
(`membership/killed_founder_on_old_disk_waits.py`). The cost: to restore a backup from when the cluster had one node, start the later ones empty, or reboot.

**Thought impossible.** After a reboot there are no watermarks (`membership/old_founder_disk_answers_alone.py`), and no rule can do without them. Take a cluster of one
whose node restarts, and a founder that boots from a copy of that very disk while all who joined later are silent. The two have the same disk, memory and
arguments, and hear nothing. The first must answer, so the second does. With an [empty disk](S3-second-cluster.md) the same holds even without a reboot,
for an operator who has deleted every folder to begin anew. Nothing of the true cluster is lost. Naming another node with `--join` tells the two apart.

**Fixed all the same.** "The first must answer" was wrong: unless it has `--copies 1`, a cluster of one saves nothing, and so loses nothing by waiting. It now waits for
its cluster or for `upwell resume`. See [old disks](../old-disks.md).
