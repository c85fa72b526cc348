# F2706: work that had moved could not release its soft lock

**Found by** the tester of clients.

**How it showed.** A task held a `filelock.SoftFileLock` on its machine's disk when that machine died. Its release left the file there, and its next `acquire` waited for ever. A `WatchedFileHandler` with mode "w" emptied its own log.

**Cause.** The library removes the file only if it has the inode that it was created with. The replay is told the lost file's, and the release sees the rebuilt one's.

**Fix.** If a work item has asked for the status of a file that it has open for writing, and that is rebuilt, Python's `stat` and `fstat` go on giving the former inode (`effects/files/former_inodes.py`).
Like machines have the same device numbers and much the same inodes, so an unrelated file may have that one. It is given the rebuilt file's in exchange, and so no two files seem to be one.

**Tests.** `disks/moved_task_never_frees_its_soft_lock.py` and `disks/moved_watched_log_is_emptied.py`.

**Cost.** For those two inodes, native code, `DirEntry.inode` and other processes have other numbers than the work item has.

A file that is closed is [F2852](F2852-closed-file-has-another-inode.md).
