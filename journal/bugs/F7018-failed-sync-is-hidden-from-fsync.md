# F7018: failed sync is hidden from fsync

**Found by** a tester of 0.3.0. LOST data, with one fault: a disk fails to write, and the program's own `os.fsync` says that all is well. An actor appends records of 100 kB by `os.write`, on a thin volume whose pool runs out. A later call does `os.fsync`, which succeeds. Only one record of 200 is on the disk, and nothing raises or warns. Right: a write or the `fsync` raises, as in plain Python (the control).

**Cause, from reading.** The worker makes such appends itself, and syncs them ahead of its reply, by the program's own descriptor. client/src/inputs/unsynced.rs:32 drops the error of that. Linux reports it only once for each open file, so the program's `fsync` finds none. `strace` shows `fdatasync(3) = -1 ENOSPC` and then `fsync(3) = 0`. F2105 was the same bug in another place. By reading, any run that the worker appends by itself can meet it: those on a shared disk, where a full quota is often first reported by a sync, and those beside output snapshots.

**Fix.** None yet. The tester proposed: keep the error with the handle, and raise it at its next write, sync or close. Do not log those appends as made.

**Test.** `tests/bugs/appends/failed_sync_is_hidden_from_fsync.py`.
