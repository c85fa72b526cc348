# Moving large values

## The problem

A driver's `put` of 25 MB took 77 ms on a quiet machine, where three bare writes side by side take 32. The target is 1.3 times those (`python -m benchmarks.interfaces put_25MB three_bare_writes_25MB`).
Its steps came one after another: the client's write to shared memory, the transfer, a backup's checksum, and that one's file.

## Changes

| Change | By itself |
|---|---|
| A backup writes a blob of over 2 MB while it arrives, hashing each piece as it goes, and writes the header last (`blobs/draft.rs`). The file is as it was | In a trace on a crowded machine the backups began to write 10 to 50 ms after the primary, in a `put` of 200 |
| A driver fills such a blob through a mapping that it keeps | A copy of 25 MB took 1.8 ms of processor time, against 7.1 by `pwrite`, and 7.5 through a new mapping |
| The node stores its write lease through its mapping, and a worker writes 512 kB at a time | Not timed. A write locks the whole of the shared memory, so the event loop's `pwrite` of the lease could wait for all of a client's blob or image |

All together, on a quiet machine, in milliseconds. Each is the median of three runs, with the worst in brackets.

| | Before | After | Three bare writes |
|---|---|---|---|
| 1 kB | 0.56 (0.58) | 0.59 (0.60) | 0.49 |
| 100 kB | 2.5 (2.5) | 2.6 (2.6) | |
| 1 MB | 5.4 (5.9) | 5.8 (6.4) | 1.4 |
| 25 MB | 77 (85) | 65 (75) | 32 |
| 500 MB | 1,722 (1,782) | 1,683 (1,769) | 395 |
| 25 MB in a task | 104 (107) | 93 (105) | 32 |
| 25 MB to 24 actors | 133 (139) | 124 (144) | |

So the target is met only for a small value, and only the gain at 25 MB is beyond the noise.

## A wrong guess

The overlap was expected to bring 25 MB near the floor. That came from a crowded machine, whose disk was the limit. On a quiet one it is not.
In a trace each writer was behind the transfer, and spent a third of its time between writes, hashing and copying with nothing on its way to the disk. That trace was of the crowded machine too, and slowed by the tracer.

A file that is new took a third longer than one that was used again, with `fallocate` or without. A value of 500 MB is beyond the limit for spare files, and a task frees none of its values, so both pay that, and for new pages of memory.
Pieces of 1 MB in place of 256 kB gained 0 to 25% in bare writes. They were left alone, since a log's sync waits behind each.

## Keeping the disk busy

A trace on a quiet machine gave the milliseconds from the start of a driver's `put` at which the driver had filled the shared memory, the last backup had the bytes, and the last file was synced. Each row is one run, with switches in one build.
The bare writes took 29 to 31 ms and 340 to 373.

| | 25 MB | Filled; arrived; synced | 500 MB | Filled; arrived; synced |
|---|---|---|---|---|
| As it was | 63, and 57 | 6; 21; 64 | 1,436 | 415; 565; 1,384 |
| The driver's own copy in new huge pages | 89 | 19; 36; 83 | 1,728 | 593; 751; 1,679 |
| **(1)** That, and the filling, by four threads each | 71 | 7; 20; 62 | 1,327 | 122; 276; 1,280 |
| **(2)** With (1), a large file is kept as a spare | 72 | 7; 20; 67 | 1,115 | 103; 250; 1,102 |
| With (2), a receiver faults in each piece at once | 70 | 7; 21; 62 | 1,068 | 118; 265; 999 |
| With (2), pieces of 1 MB | 58 | 6; 21; 51 | 810 | 104; 254; 752 |
| With (2), pieces of 4 MB | 62 | 7; 22; 56 | 705 | 108; 258; 670 |
| With (2), two writers | 56 | 7; 21; 53 | 762 | 94; 245; 671 |
| **(3)** Those, on a file that is allocated first | 52 | 7; 20; 46 | 822 | 103; 248; 812 |
| With (3), four writers | 51 | 7; 21; 46 | 801 | 111; 272; 709 |
| **(4)** With (3), pieces of 1 MB | 55 | 7; 21; 49 | 655 | 121; 274; 583 |

The network was never the limit. One writer left the disk idle between its pieces, and the driver spent 0.4 s on new pages for the copy that it keeps in case its node dies.
The numbered rows were kept, without the huge pages, which this virtual machine is slow to supply. A piece is a sixty-fourth of its blob, from 256 kB to 1 MB. Only a blob that somebody waits for is written so: images stay at one small piece at a time, since a log's sync waits behind what the disk has been given.

All together, in three runs of each in turn on a quiet machine: the median in milliseconds, and the worst.

| | `192cf166` | `dc98ec1c` | Three bare writes |
|---|---|---|---|
| 1 MB, which is unchanged | 4.6 (4.8) | 4.5 (4.6) | |
| 25 MB | 68 (75) | 48 (49) | 17 to 22 |
| 500 MB | 1,553 (1,600) | 584 (586) | 354 (701) |
| 25 MB in a task | 78 (81) | 60 (62) | 17 to 22 |
| 25 MB to 24 actors | 145 (146) | 110 (111) | |

The target of 1.3 times the bare writes is missed: 500 MB takes 1.65 times, and 25 MB 2.7 on that machine's disk, which was quicker than the first's. What two larger pieces at a time cost the saves beside them was not measured.

## Not done

- **The driver's own copy** is a sixth of a large `put`. It could be made while the driver waits, or not at all if a node never reused the room of a driver that it has dropped.
- **A small blob's file** costs a sync of its folder as well as its own, 0.27 ms each here, and then its record has a save. With the blob's ID in its header, a spare file would need no new name.
- **A value that a step frees first is still copied.** The step's history holds what it has put until the step ends or is saved, since a replay is given the old object. To spare the copy, the replay would have to supply the bytes again.
  Weights are put in order to be read elsewhere, and so are copied in any case. Only a value that never leaves its step would gain.
- **A worker's `put` returns before its copies are made,** now that workers run ahead, but its next request waits behind it. To [log the record first](running-ahead.md) would have every save of the shard wait for the copies instead.
  That may pay up to 2 MB ([a patch](patches/small-blobs-with-their-records.diff), which has never been run).
- **What a small job writes** is mostly first snapshots. For `examples/ppo` on three nodes of a crowded machine, each node wrote 471 MB in the first minute, and 123 in the next half. 320 MB of that were three first images, of processes that had imported PyTorch. That is one run.
