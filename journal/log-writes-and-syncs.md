# How the runtime writes its logs

Every save waits for an `fdatasync`, and the nodes of a local cluster share one disk with each other's blobs.

A bare C program wrote 700-byte records and synced each, 1,500 times, on a virtual disk with ext4 (no journal). One
run each, p50 / p99 in µs:

| File | 1 writer | 8 writers |
|---|---|---|
| Plain append | 178 / 350 | 301 / 687 |
| `fallocate` first | 121 / 333 | 315 / 791 |
| Zeroed first | 182 / 311 | 392 / 1,049 |
| Zeroed first, `O_DIRECT` | 95 / 705 | 271 / 625 |
| Zeroed first, `O_DIRECT` and `O_DSYNC` | 107 / 886 | 290 / 685 |

The guess was that zeroing would be the big win. Alone it was no win at all here, where there is no journal commit to
save. With `O_DIRECT` it had the best median, and it should matter more on a journalled disk (not measured). So a log
is written directly, and grows by 128 KB of zeros at a time. `O_DSYNC` was no quicker, and would charge for writes
that need no sync. Files are never recycled, so old bytes cannot show. Since then the usual write has moved from the
thread to the loop, and does carry its own sync: see [cost-of-a-save.md](cost-of-a-save.md).

What mattered more was the neighbour. With four log writers and one process writing and syncing 10 MB files, the
logs' p99 was 4.4 ms if those files went through the page cache, 7.6 ms if each was one direct write, and 1.9 ms if
written directly in 256 KB pieces. So blobs are persisted in such pieces. Snapshots and spills still use the cache.
