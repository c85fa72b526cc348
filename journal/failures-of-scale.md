# The failures of scale, with and without their defences

Every figure here is simulated. `make scale SCALE=full` makes the curves, and [the entry on the first runs at scale](first-scale-runs.md) holds them
against their targets. A defence is taken away by editing a copy of the source (`benchmarks/simulated/engines.py`), so
the engine has no switches for it.

## One scheduler places every task

![](results/simulated/nodes.svg)

Its thread is saturated from 20 nodes on, but it does not fail there: requests come in larger batches, and the p99 overhead
goes from 21 ms at 20 nodes to 114 at 200. At 2,000 its credit comes too late to be used, and 59 tasks a second
are done of 1.5 million. (It shows as 117% busy because a turn is charged when it begins, and its turns are long.)

![](results/simulated/hot.svg)

Without the two trees, the source's sends and the leader's messages both follow the number of nodes.

## Lineage is never cut, and nothing is rationed

![](results/simulated/disaster.svg)

The guess was that new work would collapse. It does not: a chain is recomputed one link at a time, and these machines have
idle cores. What fails is whoever waits for the chain, at 8 ms a link, and large values, which queue behind the copies that
are being restored. [The recovery lane](recovery-lane.md) is for a cluster whose cores are full, which this load is not.

## Actors have no checkpoints

![](results/simulated/old-actors.svg)

This takes no edit, only an actor that cannot be pickled. Its whole log is moved and replayed, at 34 µs a call.

## What the runs changed

**Restoring copies is paced by delay** (`1f424aa`). A new copy was told to fetch 32 old blobs at a time, whatever their
size, and new blobs queued behind them. A limit in bytes would need sizes, which the log's layer does not know, and a rate
would need the speed of the disk. So the number in flight grows while they finish within 30 ms of twice the quickest, and
shrinks otherwise. Five of 200 nodes die, with 4 GB in each shard:

| | A 10 MB `put` meanwhile, p99 in each second | Blobs received, all nodes |
|---|---|---|
| Before any copy is restored | 81 ms | 6 GB/s |
| 32 at a time | 570 to 1,380 ms | 14 GB/s |
| Paced | 150 to 220 ms | 13 GB/s |

[Flow control](flow-control.md) has since taken its place.

**A batch of overflow goes to one node** (`5c83dab`). A global scheduler gave each task to whichever node was then the
emptiest, so each had packets and a save of its own. Now a node is filled to half of its room before the next is used.
`upwell-scale steady --nodes 200 --skewed --task-us 20000`:

| | Mail messages a second, all nodes | Thread busy: median, busiest | Task overhead: p50, p99 |
|---|---|---|---|
| Always the emptiest | 231,000 | 48%, 89% | 0.57, 17.9 ms |
| Half a node at a time | 52,000 | 35%, 69% | 0.40, 18.9 ms |

With 8 cores the mail fell by a third, and the p50 rose from 1.2 to 1.4 ms. With 2 cores nothing changes.
