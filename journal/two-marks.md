# Two marks on the one log

**Problem.** `memory` durability called a record saved once every copy's process had it, and showed it to anyone. If all of a
shard's copies were killed, other shards and drivers might have seen records that no disk had. The shard could then not go on,
and waited for `declare-lost`. So one `kill -9` of a local cluster lost all of its work. Merely to survive partitions, the mode
needed nodes to write everything down before they restarted, and to remember which of their incarnations had done so.

**Chosen.** The log has two marks. A record is *mirrored* when every copy has handed it to its kernel, and *saved* when every copy
has synced it. Submissions return at the first, and a shard's own workers read at the first. All else waits for the second.

This is safe because a worker dies with its primary. After a power cut the shard goes on from a prefix of its log that has all that
was saved. Whatever a worker did after reading a record is later in the same log, so that prefix is a state that the shard was really
in. Nobody who is still alive knows more, except a driver, which knows only what it sent. It sends that again, just as it does for
an unfinished `batch()`. So recovery is the same as with `disk`, and the old mode's own machinery is deleted: the list of
incarnations that ended cleanly, the `intact` flag of an offer, the last writes of a node that restarts, and the outage that needed
an operator.

- **"Saved" keeps its meaning, and the earlier mark must be asked for by name.** The other way round, each gate that was overlooked,
  or is added later, would be unsafe. This way it is only slow. With `disk` the two marks are one, and no extra message is sent.
- **The loop writes each frame to the page cache before it sends the receipt.** The usual direct write could not be used, since only
  one is under way at a time and the others wait in the process. A 700-byte append took 3 µs at the median and 28 µs at p99 while
  another process synced the file every 2 ms (measured once, by a bare loop on a busy machine, on ext4). A disk that is so slow that
  the kernel throttles writers would hold up the loop, which it does not with `disk`. That was not tried.
- **A sync is put off for 5 ms, unless somebody is waiting for it.** The primary then says so in its next message to each follower.
- **A new primary reports neither mark until its opening entry is saved,** and a learner is proven only with all that is mirrored.
- **A refusal waits for the disks,** and confirmations wait behind it. Otherwise a driver could be told that its `put` had failed,
  send it again after a power cut, and have it succeed.
- **Blobs were at first on every disk before their record,** as with `disk`. Those of up to 2 MB are now
  [mirrored with it](attachments.md). Larger ones are slower than in the old mode.

**What it still gives up** is in [the guarantees](../docs/guarantees.md#with-memory-durability). One case is easy to overlook. If
both backups lose power and the primary is declared dead before they are, the coordinator waits for the backups' disks alone, though
the primary's has the tail. So the promise speaks of the copies that a shard has, and a node that is declared dead is not one.

## Speed: the target is missed

The target was 69% of the cores doing useful work in the main job, with a p99 under 5 ms. Measured on a virtual machine of 32 cores
that ran nothing else, with four runs of each in turn. The new code was measured before letters could be sent in advance, or blobs
pushed. Figures are medians, with the worst run in brackets.

```sh
.venv/bin/python -m benchmarks.training --nodes 4 --seconds 8 --seed 0 --durability memory
```

| | Utilisation | Task p99, ms | Actor call p99, ms | Stolen, about |
|---|---|---|---|---|
| `disk`, before (`4e1ee00`) | 55.3% (49.5) | 8.1 (9.7) | 8.5 (10.0) | 1.2% |
| `disk`, after | 59.0% (49.4) | 7.5 (9.9) | 7.5 (10.1) | 0.2% |
| The old `memory` (`4e1ee00`) | 63.8% (57.3) | 6.1 (7.4) | 6.5 (9.9) | 0.7% |
| Two marks | 60.5% (56.2) | 10.1 (12.9) | 9.9 (12.8) | 1.6% |

Stolen time decides much of that. In each row's quietest run, utilisation was 59.1%, 59.6%, 65.6% and 63.1%, and the tasks' p99 was
7.7, 7.3, 5.7 and 7.8 ms. So `disk` has not changed. Two marks gain three or four points on it, and nothing in the tail.

The old mode waited for no disk at all and missed both targets too, so no choice of marks can meet them on this machine. The tail was
not traced. The likely cause is that more than one call in a hundred still waits for the disks, by crossing nodes or carrying a blob,
and that such a wait is dearer than with `disk`: it goes through a thread, and syncs a growing file from the page cache.

### A second look

Two waits were not needed. **The log was appended to**, so every write and every sync also had to update the file's size and blocks, where the direct log
writes over zeros. It now does the same. And **a result of 100 kB waited for three synced files** before its own node could read it, and now only for their
page caches. Measured on a virtual machine of 32 cores that ran nothing else, three runs of each in turn, as medians and ranges. The rows after the main job's come
from the outside script of [the baseline](baseline.md).

| `memory` durability | Before (`7d7b112`) | After | After, on a quieter host |
|---|---|---|---|
| The main job: utilisation | 59.1% (55.3–62.3) | 61.2% (51.6–62.7) | 63.1% (62.1–65.7) |
| p99 of tasks, ms | 9.5 (7.3–12.2) | 7.1 (6.4–10.3) | 6.0 (5.3–6.1) |
| p99 of actor calls, ms | 9.9 (8.8–12.2) | 8.2 (6.8–13.9) | 6.7 (5.4–7.4) |
| Median of the tasks that return 100 kB, ms | 8.7 (6.8–9.8) | 6.0 (5.7–7.7) | 5.7 (5.1–5.7) |
| Sixteen nodes, skewed: p99, ms | 117 (68–895) | 13 (11–16) | 8.8 (6.7–11.9) |
| Tasks a second in a plain loop | 7,200 (5,500–8,000) | 7,800 (6,900–7,900) | 9,900 (9,700–10,300) |
| Broadcasts of 10 MB a second | 23 (20–25) | 22 (22–25) | not run |

The last column is a later commit too, with other changes in it. Only the skewed rate's gain is outside the ranges. With `disk` the main job kept 54.8% both
before and after, with a p99 of tasks of 7.7 and 7.5 ms. So this mode is no longer the worse in the tail, but **its targets are still missed**:

- **The main job** is about where the old mode was, which waited for no disk at all. Its batches are 1.3% of its tasks, and cost over 5 ms at the median. In one
  trace, on eight cores, such a task spent 6.6 ms in its worker for 2 ms of work, and 2.4 on its blob before blobs were mirrored.
- **A broadcast** sends letters that name 10 MB, so that must be on three disks first. Here they are one disk, which wrote 0.9 to 1.4 GB/s. That allows 30 to 45 a second
  if nothing else took any time. The old mode reached 58 by writing nothing before it went on, and could not restart after a power cut.
- **Under skew** the tasks that move wait twice for three syncs, on a disk that sixteen nodes share.

**What did not help.** A move was priced by the time to mirror a record, though its letters wait for the disks. We priced it by those, and put off
unawaited syncs for 20 ms in place of 5 (`4e350bd`). The skewed rate's median rose from 1.7 to 2.5 ms, and its p99 was 11.8 (7.8–463) against 8.8. Nothing else moved,
so both went in the next commit but one. They were not tried apart.

## Evidence

- **The model** (`cargo test -p upwell-model --test replication`) visits every state with a promotion between the marks (158,500
  states), with an eviction and a death (5.7 million), and with a power cut or the killing of every process, and a bad disk (670,159).
  It also covers a power cut and a death (5.1 million), a blob with an empty disk and two deaths (2.0 million), and founding with one
  death and a write, or two deaths and none. Founding with two deaths and a write passed once (20.5 million), but is too slow to keep.
  It finds the loss if the mirror is kept in the process, if a learner is proven without what is mirrored, or if a follower calls the
  mirrored saved. It has one shard, so it says nothing of letters.
- **The store's random test** holds each new primary to all that was mirrored while machines fail one at a time, and to all that was
  saved when any number fail at once.
- **The simulator** (`cargo run --release -p upwell-sim -- --memory --seeds 0..3000`) now gives this mode every fault that `disk`
  gets, and in these runs half of the faults kill or power off many nodes at once. Its judge is as strict as with `disk` until a view
  shows a shard that depends on disks alone, each of which lost unsynced frames or was damaged. It then forgets that shard's
  submissions that were only mirrored, what the steps on its node have read, and how often the steps that it owns or ran were
  started. What drivers and other shards' steps have read still stands, and so do the kills and names that follow from it.
- **Four planted bugs** (`MEMORY_BUGS` in `crates/sim/plant_bugs.py`) were each caught within 100 seeds: a driver shown what is only
  mirrored, a letter posted then, a driver told that it is saved, and a mirror that dies with its process.
- **Real processes:** `make chaos CHAOS_FLAGS="--durability memory"` now deals every fault. Its checker has no excuse for a changed
  read, and has needed none: three runs with `--only power_loss_everywhere`, one of them with kills too, passed. Its disks are in memory, so the
  marks are close together, and we did not count how often a cut fell between them. Before that fault was dealt, one run of 150 s
  with seed 1 passed, and so did one of 60 s with seed 2 and `--only kill_everything power_loss kill_machine`. An earlier run failed
  with 241 violations. The checker's own witness had diverged, as it then did with `disk` too, and the rest were not traced one by one.
  [A later attempt](failures-that-came-and-went.md) did not reproduce it.

**What failed.** At first 19 of 400 seeds lost mirrored records when processes were only killed. The fault was the simulated disk's. It
pads a file with zeros when its writer dies, as direct writes leave it, and did so in front of the frames that were still in the page
cache. The real runtime never pads a file that it writes that way.
