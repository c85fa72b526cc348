# An actor's first snapshot is a delta from a sibling's image

## The problem

On 32 one-core nodes with twenty simulators each, images took about 17% of the cores from the fifteenth second to the forty-fifth. A sibling's first image forked twice and unpacked the reference.
Its first delta then had every changed page whole. All twenty wrote at once, each with a twentieth of the core, and held the node's turns for checkpoints meanwhile.

## What was built

Nothing in a chain says that its base must be an image of the same process: a delta lists all regions and descriptors, and drops the pages that are gone. So a sibling begins its chain at the reference, and forks nothing.
The cutter is given the base's bytes as well as its index, and the first delta has only the bytes that differ (`output_snapshot/base_pages.rs`). The stored format is as it was.

- **Classes share a base.** An actor whose class has no reference tries another class's, and makes its own only if the delta is over a quarter of that.
- **A sibling does not wait in a fork.** While the reference is being made it declines its turn, unless a reply waits for it.
- **A long chain begins again at the base,** once it is four times its first delta. It used to grow to 16 MB, and then take a new image.
- Tasks, actors with threads that take turns or with children, and those over 128 MB still use [the forked writer](shared-bases.md).

Medians for the main job's simulator, on four pinned cores of a busy machine. Times are the worker's processor time, with its writer's.

| | Before: ms | kB | Now: ms | kB |
|---|---|---|---|---|
| A sibling's first | 191 | 1,320 | 46 to 64 | 1,600 or 3,000 |
| Its second | 49 | 2,070 | 21 to 31 | 650 |
| Later ones | 20 | 300 | 13 to 16 | 150 |
| A replay shard's first | 680 | 22,000 | 135 to 215 | 1,600 to 2,900 |

| Step, each by itself | First delta, kB | Otherwise |
|---|---|---|
| The chain begins at the reference | 4,060 | |
| `malloc_trim` first, as before a whole image | 2,540 | |
| The engine's allocator gives back its garbage too | 1,680 | |
| No copy is kept of a page that differs by under 64 bytes | 1,630 | The cutter has 11 MB for 15. The second delta is 650 kB for 350 |

**A wrong guess.** The first delta is 1.6 MB or 3.0, and we blamed garbage that another thread had freed. It is the program's sources, 1.1 MB compressed, which lie at other addresses than the reference's
whenever the two heaps have drifted apart. They now have a mapping of their own, which costs each worker 0.4 MB and made it 1.6 or 1.9.

## The stall was the node's pacing

On 32 quiet nodes, of which four froze, a simulator replayed 194 steps at the median. We had expected 40, and had looked for the stall in the fetch and the restore.

| Seconds after the death | Median | Last |
|---|---|---|
| A worker has the order to restore | 2.6 | 4.5 |
| It has fetched the chain | 2.8 | 4.9 |
| It runs, after 160 ms of processor time | 3.9 | 7.4 |
| Its next step has been answered | about 7 | 13.7 |

The node put the next order off for fifty times as long as the last two had taken, by the clock. A delta of 20 ms takes most of a second on a crowded core, so most simulators had two and then none for a minute.
That rule is now only for pickles. It had hidden another fault: the worker counted its waits for a core only from the first order on, so one that came late always found a snapshot due.
It now counts them from the last snapshot, and takes the chance that is nearest to its interval, since a crowded node gives one only every seven seconds.

On four nodes of a busy machine, with the node's rule changed, each simulator had a delta every 7 s and replayed 15 steps at the median, and 41 at most. With the worker's changed too it was 20, and 142 for one whose cause was not traced. Every answer of that run was right.
**The final rule has not been run on 32 nodes.**
Deltas will take about 3% of a crowded core, where they took almost none.

## On 32 nodes

One run of each, on a quiet machine of 32 cores that had just started, with probes on four cores. Four nodes froze after about 70 s. The later commit has other changes to nodes and workers too, and neither run checked its answers.

| | Before | With all but the pacing | Target |
|---|---|---|---|
| Useful in the first minute, % | 41.9 | 47.8 | 55 |
| In the 20 s before the death | 48 to 57 | 58 to 64 | 65 |
| Tasks' p99, ms | 922 | 379 | 150 |
| Longest stall before the death; after it, s | 18.5; 19.3 | 4.5; 13.7 | 4 |

A run between them kept 41.3%. In it, an actor that began at another class's image offered that as its own class's reference, and its node ended it for naming what was not its own. It now offers nothing.

## A learner of 1 GB

With default settings it was back in 8.6 s, in one run on a quiet machine, 25 s after its start and with 76 updates to replay. That holds for that moment only: its images are still spaced by their cost.
With one every 3 s it outgrew the test's 6 GB of disk. Nothing was changed for it.

## Smaller things

| | Gain |
|---|---|
| A worker took its own fork, and each helper of a cut, for a child that it had started, and looked through all of the machine's processes | 2.5 to 3.5% of the cores on 32 nodes, and under 0.5 after. It did not show on eight |
| A declined order for a checkpoint called `os.stat` and `os.fstat`, which wait for pending appends | Two saves, twice a second, ahead of the next call |
| The hooks parsed the mounts and the maps in Python, and the writer's thread looked forty times whether it was done | Most of the later deltas' gain above |
| A restore hashed every page, though the base has the digests, and sought locks one word at a time | Those two took 46 ms, and take 27 |
| An actor's start looked for each of the user's variables in 500 modules, in Python | 98 ms became 81, in one run |

## Fresh memory

In the first fifteen seconds page faults are 42% of the cores of a virtual machine that has just started, and 12% on one that has been used. That is about 23 µs a page.
A spare worker has copied 5 MB, and one that has run its first task 16. No part is large: 22% of the faults come before it connects, 11% in its constructors, 20% with the program's surroundings and sources, and 17% in its imports.
Python 3.11 writes a count to every object that it touches, so warming the fork server would spare few of them.

## Weighed, and not built

| | Why not |
|---|---|
| The engine as one object for the whole program | It is 14 of the reference's 23 MB, and about a second of each node's first minute. But references are found node by node, and every kind of capture would have to agree on whether it carries the engine |
| Leaving the engine to the cache of libraries | An image would then need a machine that had once run its release |
| A fork server for each program, with its modules imported | An import's inputs belong to the task that made it |
| An unpacked reference that a node's workers share | It would save 18 ms of a first delta, and needs an owner |
