# F572: a job's files were not put back on another bind mount of the same file system

**How it showed.** Four machines each had a folder of one disk mounted at the same path. An actor that had appended there moved, and counted 1 and not 2. Nothing was said.

**Found by** reading the code, while building [a job's own files](../own-files.md).

**Cause.** A disk was known by its file system's ID (`_worker/inputs/disks.py`), so the file looked as if somebody had removed it.

**Fix.** The folder that a bind mount shows is a further part of a disk's name. It is compared only where both names have one, since old tapes do not.

**Test.** `disks/own_disks_are_bind_mounts.py`.

**Cost.** On a machine with such a mount, each question about a file resolves its folder once more. Not measured.
