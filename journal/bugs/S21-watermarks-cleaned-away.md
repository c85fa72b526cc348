# S21: a node whose `/dev/shm` had been cleaned kept no watermarks for the rest of its life

**How it showed.** `/dev/shm` was emptied, as systemd does when a user logs out. After a later kill, two nodes of three waited for the third.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** The node went on writing to the file that had been removed. So it did if `/dev/shm` had once been full.

**Fix.** It looks once a second, and makes the file again.

**Test.** `storage/shared_memory_is_cleaned.py`.

**Cost.** A `stat` each second.
