# S420: an old backup and an empty disk outvoted the good machine

**How it showed.** After a power cut the founder booted from a backup of when the cluster had two nodes, and the second node from an empty disk.
They went on, called saved values expired, and ignored the good machine that booted last.

**Found by** a check of the promises at `889bb94`.

**Cause.** A recovery needed every voter of the council that the disks knew of, and an empty disk counted as one. Two histories that met only logged an error.

**Fix.** An empty disk is no part of a majority, and a stale history stops. See [old disks](../old-disks.md).

**Tests.** In `membership/`: `backup_and_empty_disk_outvote_a_late_one.py`, `backups_go_on_beside_their_rival.py`, and `up_restarts_with_most_disks_empty.py` for what must need no operator.
