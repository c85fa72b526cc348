# F2106: a symbolic link from an earlier attempt passed for another's

**How it showed.** A task that replaced its link `latest` raised `FileExistsError` after the loss of its disk.

**Found by** [the sweeps](../sweeps.md).

**Cause.** A replay had made the link, and was then given up for a cut. A link can have no attribute, so the restore displaced its own.

**Fix.** A folder has the marks of up to 17 of its links.

**Test.** `disks/disk_is_lost_at_each_system_call.py`.
