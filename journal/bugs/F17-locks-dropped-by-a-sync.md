# F17: syncing a file dropped the process's locks on it

**How it showed.** With no fault. A pool's process kept a connection to a SQLite file in WAL mode, and two of its three committed rows could not be seen.
So it was with a task that had a connection, and ran a command that changed the file.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** What a piece or a command has changed is synced before it is logged, by opening and closing it. To close any descriptor of a file gives up the process's POSIX locks on it.
The next connection to close took itself for the last, and removed the log that the other was writing.

**Fix.** A file that the process has open is synced by that descriptor (`flush` in `_worker/inputs/disks.py`).

**Test.** `test_a_connection_keeps_its_locks_when_its_file_is_saved`.

**Cost.** A look at the process's descriptors for each sync of a file by its name.
