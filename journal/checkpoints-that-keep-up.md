# Checkpoints that keep up on a crowded cluster

**Problem.** On 128 nodes with twenty simulators to a core, most simulators of `889bb94` never had a checkpoint, and a machine's death cost 5.3 s of work.

**A question for sixteen machines.** On one machine a death takes a quarter of the cluster, and all nodes share one disk. So it cannot say whether checkpoints keep up
where eight nodes share a real link, nor what a simulator waits for when 160 of them scatter over 120 nodes. Sixteen is the size of the earlier runs.

Every figure below is of one run of `benchmarks.full_size up ordinary`, with chains of 5,000. Each run had other virtual machines, whose speed differs by a third or more, so only
large differences mean anything. The workers also wrote a line for each snapshot and restore.

## Snapshots are deltas

A later image forked twice, hashed every page, read the engine's file, stored each changed page whole, and asked two other machines about itself whenever a byte of its requirements differed.
[Cuts](cuts.md) already found changed bytes without a fork, so a snapshot now uses the same cutter. Each delta is an object, and a checkpoint names all that it rests on. The log and the node did not change.

| A simulator's checkpoint, median | Processor time, ms | kB |
|---|---|---|
| A later image at `889bb94`, on a quiet machine | 158 | 2,000 to 3,500 |
| The first on its node, which its siblings share | 580 | 17,500 |
| A sibling's first | 165 | 1,350 |
| Its first delta, which has whole pages | 36 | 1,600 |
| All of its deltas, 41,690 in one run | 12 | 118 |

A restored process goes on with its old chain. It has no siblings on its new node, so it would otherwise write 17 MB just when the cluster is busiest.
A call that uses `id` waits for such a snapshot, and went from 272 ms to a median of about 30, at a load of 60. Half of what is left is the hooks' Python.

**Turns.** A node rested 39 times as long as its last copy had taken, up to 10 s, and copies were slow for want of cores. An actor that has waited 6 s now takes no rest, and four may be under way.
With 10 s and two, the median simulator had its first image 42 s after the launch. With 6 s and four it took 35, and with the next change 25.

## Busy cores passed for a full link

We had expected checkpoints' bytes to be the trouble. But a restore took 2.5 to 7 s to fetch 20 MB, and a shard took 11 to 89 s to get its copies back, on links of over 1 Gbit/s. A shard with one copy
saves nothing meanwhile. [A window](flow-control.md) shrank whenever two pieces in a row took over 10 ms, and on these machines the median piece takes 12 to 17 ms, and one in twenty about 5.

| Rule | Share of a link whose round trips wait 12 ms for cores, *simulated*: awaited; background | Otherwise |
|---|---|---|
| Two slow pieces in a row | 33%; 7% | |
| Sixteen in a row | 89%; 88% | Queues on slow links passed the 30 ms that their tests allow |
| The same, with no allowance for jitter | 77%; 26% | 6% of a link with 16 ms of jitter |
| **One piece with under a third of the usual wait excuses the next 32** | Over 70% | Within those 30 ms, narrowly, as the first row was |

With sixteen in a row, a restore's fetch took 1.0 to 1.5 s, and with the last rule 1.1 to 1.9.

## What else a simulator waited for

- **Its rollout.** A task that reserves no CPU never overflows, so all twenty of a dead node's were replayed on the node that had its shard. They now follow their actors. The stall at p99 after four
  nodes' deaths went from 7.1 to 5.4 s. After a machine's it went from 7.3 to 9.5, on slower machines, so the gain is not shown there.
- **A core.** A restoring worker's favour lapsed while it fetched. It now lasts until the first call. Loading went from 2 to 7 s to 1 to 3, together with the window's change.
- **A checkpoint that never came.** A spare library was written by a descriptor that could also read. An actor that replied just then took it for a file of its own, turned to pickles, and had none.
- **Its chain.** Each link is recomputed in about 250 ms here, since its task is sent out of a shard that is away from home and its result is sent back. A chain is now cut every 25 links, not 62, and was back in 8 to 11 s, not 15.

## What failed: tasks ahead of actors

The job's collector takes a lock on each machine four times a second, and holds it for about 6 ms of processor time and four saves. At a thirtieth of a core that is too long, so its tasks pile up
by the hundred, and their timings are lost. **Lost timings count as stalls,** so the longest stall of these runs says nothing.

In `e2d44260` a task was favoured for its first second wherever busy actors outnumbered cores fourfold. The favour had lapsed by the time that a task had the lock. The simulators starved instead: a quarter had no checkpoint,
and the run did not end in time. Those machines were also the slowest. A shorter slice does not help either: beside twenty spinners it cut a wake-up from 11 ms to 1, and five bursts of 1.2 ms still took 150.

## What is left

- Half of what a restore fetches, and of what a node's first image writes, is the engine, which nearly every machine has.
- A sibling's writer copies the reference through a socket. Page faults are two fifths of its time, and it could read the store's memory in place.
- A rollout's savepoint is tried and declined, for its threads, each time that its rest has doubled.
- Utilisation is now the engine's cost for each step. In one profile the nodes had 16% of the machine, the network's tunnel 5%, the kernel's own threads 9% and the rollouts' watchers 5%.

## On one machine nothing changed

`benchmarks.training --nodes 4 --seconds 20 --kill any` on 32 quiet cores, three runs each in turn. The later commit also has the memory budget, slow copies and fair queues. Every answer was right.

| | Useful, % | Longest stall, s | p99 of tasks; of actor calls, ms, medians |
|---|---|---|---|
| `92083cef` | 47.4, 48.7, 49.0 | 3.1, 2.6, 2.9 | 10.8; 12.1 |
| `c86dc3a6` | 48.7, 48.5, 50.2 | 2.7, 2.6, 1.9 | 10.5; 12.3 |
