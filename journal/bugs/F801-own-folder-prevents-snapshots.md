# F801: RocksDB on its machine's own disk keeps a job from snapshots

**How it showed.** An actor with RocksDB was told that another machine "lacks /mnt/job/totals", which is the database's folder. It had no snapshot, and died in its replay. A task gave wrong totals.

**Found by** [the workloads on real libraries](../library-workloads.md), as `RocksDbTotals-actor-storm`.

**What is known.** This is what [F690](F690-rebuilt-files-differ.md) left. RocksDB probably keeps its folder open. The first release's actor died too.

**Still open.** Only that case shows it. No fix has been tried.
