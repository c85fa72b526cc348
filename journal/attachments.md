# A blob travels with its record

**Problem.** A blob was on every copy before the record that named it was appended. So a large value cost two round trips where a small
one cost one: 2.4 for a `put` of 1 MB, and 3.5 to 3.8 for a call with a 200 kB argument or reply ([round trips](round-trips.md)). With
`memory` durability it also made a node's own workers wait for three synced files, which that mode does not promise.

## Options

The first four were weighed on paper only.

- *Raise the limit for inline values.* They would stay in the tables and their snapshots, never spill, and be copied for each reader.
- *Put the bytes in the log,* and make their files later. One sync would cover both. But the bytes would pass several times through the
  node's one thread, would escape [flow control](flow-control.md), and would be written twice if they lived.
- *Log the record at once, and void it after a crash if its blob is absent.* Later records have been applied on top of it by then, and
  letters numbered.
- *Have a follower refuse an entry until it has the blob.* The blob's sync and the log's would come one after the other, and `memory`
  durability would gain nothing.
- *Make the blob part of its entry.* **Chosen** (`85e1ba8`). An entry lists its *attachments*. A copy writes the entry at once, but reports
  its log only as far as it has them. If it restarts or is promoted without one, it cuts its log there, as it would at a torn write.

Since the rule is in what a copy reports, witnesses and both marks follow it with no change. An attachment is *mirrored* once its file is in
the page cache under its own name, and a node that starts syncs the files that it finds.

## What made it harder

- **A blob may also be absent because it was dropped.** A restart would then cut saved records. So each entry says how far the log was
  known to be saved, which *seals* the attachments before it, and a blob is not dropped until its seal is saved. An idle shard appends an
  empty entry for that after 16 ms.
- **Or because it was damaged.** A copy that is running goes by whether it ever had the blob, and never cuts what it has reported. One that
  restarts with a damaged attachment that is not sealed does cut, just as it does at a damaged frame that no later one vouches for. The other
  copies' longer logs then win. A primary that loses an unsaved attachment starts again, so that a backup takes over.
- **An order to drop an earlier blob of the same ID may be on its way.** Nothing is attached while one is, nor while there are learners.

## When it is used

Every later save of the shard waits for an attachment. That is why [blobs were put beside the log](blobs-beside-the-log.md), and it still holds
for large ones. So only a blob that has been *pushed* to every backup is attached: it fits in the link's window, and is of 2 MB at most. If others
are waiting for saves, the primary first writes its own file. The backups have then had as long by the time that the record reaches them.

At first every pushed blob was attached. In a trace of the main job on one machine, a file of 100 kB took 1.2 to 1.7 ms and the round trip 0.2, so the others lost
more than the writer gained. So with `disk` durability a blob was attached only where saves took 1 ms.
That rule has gone, since workers no longer wait for saves: an attached result reaches its local readers at once. With no attachments the main job's batches waited a median of 4.3 ms more for their files, and its saves take about 1 ms, so a quicker disk would have made it slower.

A small awaited blob is also written in one piece, where it took one for each 256 kB. With both changes a `put` of 1 MB behind a round trip of 20.9 ms went
from 26.3 to 25.4 ms, on one machine.

## What it gained

Measured behind proxies that make a round trip take 20 ms, on virtual machines of eight cores, by a variant of `python -m benchmarks.round_trips` that makes
a fresh value each time. Each figure is a median of 15. The first column is from a busy machine of 32 cores, and each of the others has two machines' runs.

| Round trips | Before, four nodes | After, four nodes | After, nine nodes |
|---|---|---|---|
| `put` of 1 MB | 2.3 | 1.25; 1.33 | 1.20; 1.47 |
| Call elsewhere | 2.2 | 2.17; 2.17 | 2.12; 2.23 |
| The same, 200 kB argument | 3.3 | 2.22; 2.24 | 2.23; 2.29 |
| The same, 200 kB reply | 3.3 | 2.24; 2.27 | 2.23; 2.33 |
| Link of a chain here, 200 kB | 2.4 | 1.10; 1.12 | 1.25; 1.11 |
| [Link of a chain that hops](round-trips.md#a-chain-that-hops) | 2.2 | 1.62; 1.64 | 1.66; 1.63 |

The fractions are work. Of the 5 ms that a `put` of 1 MB adds, about 2.3 are the proxy's and 1.7 a backup's file. On the slowest machine even a small call on
its own node took 1.21.

## Large arguments

On four machines of eight cores, large arguments ran 3 to 17 times slower than on Ray, whose tasks stay beside the driver's memory. Attachments did not
help, and could not: plain TCP between those machines carried 117 to 140 MB/s to each peer, and the engine sent as much. Only not copying helps.

A task has always been able to start before its own record is saved. Arguments of over 32 kB are a `put` that nothing else is given, so they are part of that
record in all but size, and a driver's may now be shown to their task at once. Then a blob that is freed in the entry that made it
[need not be copied](running-ahead.md), in the default mode too. That is tried only in a `batch()`, for a task that is known to be brief, while no other
caller is waiting for submissions, since the blobs that do live hold up every save.

```sh
python -m benchmarks.machines --hosts a,b,c,d --modes default ray --seconds 0 --shapes arguments_100kB arguments_1MB arguments_10MB chain_100kB
```

| A second, one run each | Before | Ray then | After | Ray then |
|---|---|---|---|---|
| Arguments of 100 kB | 1,208 | 3,920 | 7,495 | 2,586 |
| Of 1 MB | 110 | 1,220 | 2,894 | 1,063 |
| Of 10 MB | 20 | 347 | 117 | 289 |
| A chain of 100 kB values, with no batch | 676 | 1,926 | 637 | 1,796 |

The two halves ran on different machines. At 10 MB some blob is probably alive at most flushes, which was not traced. Without a batch each `remote()` still waits
for its argument's copies, and each link of the chain for its result's, so those stay bound by the link.

## Evidence

- **The model** (`cargo test -p upwell-model --test replication attach`) has one attachment, with its seal, its dropping and its rot. It visits every
  state with a death, and with a power cut and a bad disk, in both modes. It finds the loss if an entry is reported or inherited without its blob, if the
  blob is dropped before its seal is saved, or if a mirrored one counts as saved.
- **The store's random test** attaches none, half or all of its blobs, and four scripted cases are in `copies/tests/attachments.rs`.
- **The simulator** loses mirrored blobs in a power cut. It caught a record that was named without waiting, an entry that was reported without its blob, and
  a blob that was dropped before its seal, within 100, 700 and 100 seeds. That was while every pushed blob was attached. A promotion that keeps an entry without its blob went unnoticed for 2,000 seeds, since the
  new primary finds the blob missing and starts again. Only the model and the store's test catch that one.

**What failed.** Two seeds in about 5,000 left a blob behind. One that was freed in the very turn of its attachment was discarded by its primary, which
had yet to hear that its own copy needed it. It was fetched back from a backup, and then never let go. Our first guess, that the fetch made the blob look
newly written, was true but did not cure the seeds.
