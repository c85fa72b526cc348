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

## Not done

- **Two pieces on their way to the disk,** so that one is hashed and copied while the other is written. This is the next step.
- **A small blob's file** costs a sync of its folder as well as its own, 0.27 ms each here, and then its record has a save. With the blob's ID in its header, a spare file would need no new name.
- **A value that a step frees first is still copied.** The step's history holds what it has put until the step ends or is saved, since a replay is given the old object. To spare the copy, the replay would have to supply the bytes again.
- **A worker's `put` returns before its copies are made,** now that workers run ahead, but its next request waits behind it. To [log the record first](running-ahead.md) would have every save of the shard wait for the copies instead.
  That may pay up to 2 MB ([a patch](patches/small-blobs-with-their-records.diff), which has never been run).
- **What a small job writes** is mostly snapshots. In its first 25 s on a crowded machine, each node wrote 265 MB for the PPO example, of which 254 were blobs of over 2 MB. Their sizes were those of images, and not of the policy.
