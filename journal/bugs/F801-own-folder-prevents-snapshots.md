# F801: RocksDB on its machine's own disk keeps a job from snapshots

**How it showed.** An actor with RocksDB was told that another machine "lacks /mnt/job/totals", which is the database's folder. It had no snapshot, and died in its replay. A task gave wrong totals.

**Found by** [the workloads on real libraries](../library-workloads.md), as `RocksDbTotals-actor-storm`.

**Two causes.** RocksDB keeps its folder open. Other machines were asked for that, though a restore would have made it, as it does the files in it.

With that mended the task still failed. Its write-ahead log is begun afresh, so writes to it need no cut, and they left no mark of their author. A restore then took them for another process's, and fell back on a replay.

**Fix.** A carried folder is not asked for, and such writes are marked while the job has cuts.

**Tests.** `database_keeps_its_own_folder_open.py`. `RocksDbTotals` was exact in one run each of `actor-storm`, `task-storm` and `task-worker`.

**Cost.** Three more system calls for each such write. Not measured.
