# F7018: failed sync is hidden from fsync

**Found by** a tester of 0.3.0. LOST data, with one fault: a disk fails to write, and the program's own `os.fsync` says that all is well. An actor appends records of 100 kB by `os.write`, on a thin volume whose pool runs out. A later call does `os.fsync`, which succeeds. Only one record of 200 is on the disk, and nothing raises or warns. Right: a write or the `fsync` raises, as in plain Python (the control).

**Cause.** The worker synced its own appends by the program's descriptor, and dropped the error. Linux reports one only once for each open file.

**Fix.** The error is kept for the file, and the program's next `fsync`, `fdatasync`, append or closing raises it. So is that of any sync that a checkpoint makes. To sync by a second descriptor would give up the process's locks as that was closed.

**Left.** The kept error goes with its process, as the kernel's does, so a recovery that replays the call does not meet it.

**Test.** `tests/bugs/appends/failed_sync_is_hidden_from_fsync.py`.
