# Runs that last for days

The figures on this page are of commits up to `d39d859`. They were not taken again after the fixes that followed, which [cost some speed](cost-of-the-fixes.md)
and made images the default checkpoint.

Every figure here is *measured*, unless it says otherwise, on four real nodes that shared eight cores and one disk. **The machine was busy**, except
in the runs of an hour: other work kept its load between 20 and 200, on 32 cores. Times are therefore upper bounds, and each is from one run.
`make endurance` repeats them all in a small form, and `make endurance SCALE=full` in full. To run one:

```sh
.venv/bin/python -m benchmarks.endurance WHAT [--json] [--out FOLDER]
```

## Old actors

An actor has 1 MB of state. Its node and workers fall silent just after its last call, and the clock stops at its next
answer, which is checked. About 1.5 s of each figure is the wait before a silent node is taken for dead.

![Seconds until an actor answers, by its age](results/endurance/ages.svg)

| Calls behind it | 10,000 | 100,000 | 1,000,000 | 10,000,000 | `WHAT` |
|---|---|---|---|---|---|
| With checkpoints | 1.9 s | 2.1 s | 1.9 s | 1.8 s | `ages` |
| It cannot be pickled | 1.8 s | 3.0 s | 17 s | not run | `ages` |
| With checkpoints, but one task made every call and died with it | 2.0 s | 2.3 s | 4.7 s | not run | `history` |

- These checkpoints were pickles, which actors then had by default.
- With checkpoints it replayed under 20,000 calls at every age.
- Checkpoints took 0.9% of the time of an actor with empty methods, and 0.1% of one with 5 ms steps (`checkpoints`).

**A task's history stays in memory until [a savepoint](../docs/checkpoints.md#snapshots) cuts it,** and some tasks can have none. The last row shows the price, as it was before there were any: the task's whole shard waits while
that history is read back, which takes about 2 s for a million calls. With three million the actor was back in **8.7 s**. That and the 4.7 s
are from `74a602b`, on three cores.
The driver is warned when one run of a task has made 100,000 calls without a savepoint. Such a loop belongs in a driver, or in an
actor that calls itself.

### A hundred on one dead machine

The target is 10 s, with ten million calls behind each. **That many have not been run**: a billion calls pass through one node's
thread, which takes hours. The time does not grow with age as far as we went.

| Calls behind each | 10,000 | 30,000 | 100,000 | 300,000 | 1,000,000 | 3,000,000 |
|---|---|---|---|---|---|---|
| All are back, measured (`crowd --calls N`) | 3.2 s | | 5.6 s | | 4.4 s | |
| All are back, *simulated* | 4.6 s | 3.8 s | 3.9 s | 3.9 s | 5.4 s | 3.9 s |
| Calls replayed in all, *simulated* | 21,000 | 26,000 | 26,000 | 26,000 | 26,000 | 26,000 |

Every actor's state was checked. The measured million, on three cores, took half an hour. The simulated rows are from `f8d7a64`, and their last column took 47 minutes on one core:

```sh
cargo run --release -p upwell-scale -- old-actors --nodes 8 --cores 128 --old-actors 100 --calls 3000000 \
    --threads 1 --share-memory --python-us 3 --request-us 3 --patience-s 10000
```

## Memory and disk under the main job

`hour` runs [the main job](../benchmarks/training/README.md) while a node is killed and restarted every five minutes, and then checks every answer. One node
is never killed, so that restarts cannot hide a leak. Memory is that of all nodes, workers, object stores and the
driver. A level is the mean over two minutes.

![Memory and disk over time](results/endurance/hour.svg)

| Minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| Nothing declared: memory, MB | 791 | 804 | 800 | 766 | 808 | 817 |
| Disk, MB | 201 | 202 | 198 | 202 | 207 | 212 |

That is `hour` on `fbd66f4`, with six simulators and an eight-core machine to itself. Against the
tenth minute it ended 3% up in memory and 6% up on disk, which was the most on the way. All 39,000 episodes were right.
Its checkpoints were pickles. An image takes [more of the disks](../docs/checkpoints.md#snapshots), and the hour has not been run with those.

## More than there is room for

| | | `WHAT` |
|---|---|---|
| A million queued tasks | 480 bytes each on their node, with their log. Each copy of the log adds 90, and the driver's refs 195 | `queue` |
| A driver whose tasks never finish, with 30 KB arguments | Slowed to 135 tasks a second once 1 GiB was queued. Its node then had 3.1 GB. Every result was right in the end | `producer` |
| 768 MB of live values, and stores of 256 MB | All read back right, twice, at 540 MB/s. The fullest node had 258 MB. Once they were dropped, 14 MB of memory and 1 MB of disk were left | `spill` |

The 480 bytes are those of a queue at rest. While it is being filled, or its snapshot made, it takes up to 730. Inline
arguments are held up to three times: in the tables, in the log and in a snapshot. A slowed producer still adds 4 MiB a
second, since stopping it could deadlock. It is stopped only when [memory and disk are both full](../docs/watching.md#the-dashboard). When the queue's node was killed (`queue --kill`), all million results came,
right, in 79 s, though the shard stopped saving more than once on the way.

Memory goes back to the operating system within about twenty seconds of being freed.
