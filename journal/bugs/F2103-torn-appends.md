# F2103: a power cut left zeros in a log

**How it showed.** A log had a line of zeros ahead of the line itself, and a gzip file could not be read. Lines that `os.write` had appended became zeros.

**Found by** [the sweeps](../sweeps.md).

**Cause.** ext4 may keep a file's new size without its bytes. A recovery did not find its append there, and made it again. And a run of appends by a bare descriptor is logged with no sync.

**Fix.** A recovery writes a torn append again in its place, and syncs one that it finds (`crates/files/src/appends.rs`). Runs are [the node's to make](../node-appends.md).

**Test.** `disks/power_cut_at_each_system_call.py`.

The same sweep left HDF5 and DuckDB files unreadable. A cut just ahead of a file's opening had crossed it off as synced, and no later one synced it. Each cut now syncs all that is open for writing, and LMDB's table of locks.
