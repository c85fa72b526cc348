# A removed blob's file is used again

**Problem.** The undeclared main job's slowest saves came from a slow disk, and the job writes only about a tenth of what the disk
can take. All figures are *measured*, on the machine of [the first comparison](first-comparison.md), whose ext4 discards freed blocks.

**The guess was the large writes.** One run was [switched between variants](a-busy-node.md), 2.5 s of each:

| Blobs | A log's write: p99, µs | Actor call p99, ms |
|---|---|---|
| As they were, written in pieces of 256 KB | 1,550 | 6.5 |
| In pieces of 64 KB | 1,610 | 7.3 |
| The same, with 200 µs between pieces | 1,260 | 5.6 |
| As they were, but no file is removed | 1,010 | 5.2 |
| Small pieces, pauses and no removals | 990 | 6.2 |

So it was mostly the removals. A script on a busier machine took 2 to 16 ms to remove 10 MB.

**Chosen.** A removed blob's file is renamed and kept for 5 to 10 s, up to 256 MB on a node, and the next blob of about its size is
written over it. After a power loss such a file may have its old name and its new bytes, so its checksum is now seeded with its name.

**Blobs that queue up are synced together**, which shares the writes of the inodes, the bitmaps and the folder. That script took, in
µs for each blob, the better of two runs:

| | 100 kB | 1 MB | 10 MB |
|---|---|---|---|
| A new file, synced with its folder | 824 | 1,465 | 9,994 |
| Over an old file, renamed | 613 | 1,273 | 7,690 |
| Over an old file, with no new name | 276 | 1,012 | 8,206 |
| New files, ten at a time | 300 | 1,230 | 8,729 |
| Appended to one file, with a sync for ten | 156 | 1,137 | 8,361 |

From 1 MB up the disk's 1.2 GB/s is the limit, and three copies share it.

**Not built.** One file for many blobs would need compaction, and gains only below 1 MB. With a blob's ID in its header, a reused file
would need no new name. Leaving out the folder's sync, as a bound on that, took 0.8 ms from the 7.5 of the main job's batches. But
every spare would come back as a blob at a restart.
