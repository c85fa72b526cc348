# No task waits beside an idle core

**The problem.** Two rules kept tasks where they were. One that had waited for an argument stayed with it, and one that had [moved twice](districts.md) stayed for good, unless its queue started nothing for a second.
Any queue of tasks under a second starts something, so an ordinary fan-out ran on one node ([S4550](bugs/S4550-fan-out-runs-on-one-node.md)).

**What was built.**

- A task that has waited for a save or a fetch returns to the queue that it came from. It stays only for as long as its large arguments would take to follow it, at 200 MB/s and for a second at most.
- One that has moved twice waits a second for each further move, whatever its queue starts, and goes only to an idle core. So a task's moves are at most two more than the seconds that it has waited, and there can be no storm.

Eight nodes of two cores ran 320 tasks of 50 ms, on a busy machine. Each figure is of one run: the share of the cores that were busy, and the share of the tasks that the busiest node ran.

| The tasks take | Before, % | After, % |
|---|---|---|
| Nothing | 88; 13 | 90; 13 |
| A pending result | 12; 100 | 88; 13 |
| The same, and run for 0.5 to 1.5 s | 12; 100 | 89; 16 |
| A placement group | 12; 100 | 81; 13 |
| A saved `put` of 1 MB | 73; 16 | 87; 13 |
| An array each, from here; from another node | 63; 18 and 70; 17 | 84; 13 and 82; 14 |
| A result each | 83; 14 | 79; 13 |

The first change does that. The second is for a queue that four nodes have begun and eight more join: it ended in 21 s, where it had taken 41 to 104, and 20 is the ideal.

**Weighed, and not built.** The second change alone also spreads a fan-out, but a second late and one task for each report of an idle core. To keep the core during a fetch would stop the queue from passing through it,
but the value may be lost, and its rebuilding may need that core.

**In the simulator** this is an invariant of every run, once the faults are over: no task that could run anywhere is queued for three seconds while one node has nothing at all (`crates/sim/src/idleness.rs`).

## A dead node's long queue

The node that took over a shard moved all of its queue to its own shard at once, and from there to others. So each task was in three logs and their snapshots together. A queue of over 16,384 now stays where it is, and leaves by credit.
A node with 200,000 queued tasks died, on eight cores of a quiet machine, three times each:

| | Before | After | With no death, one run |
|---|---|---|---|
| Disk, MB | 1,270 to 1,340 | 334 to 371 | 348 |
| The largest heap, MB | 1,123 to 1,240 | 226 to 240 | 235 |
| Another program's longest wait, ms | 1,006, 1,064, 4,115 | 223, 232, 351 | 54 |
| Until the last task has ended, s | 9.3, 9.7, 14.1 | 10.5, 10.8, 11.4 | 5.8 |

## Two old faults that new timings showed

Reports of cold nodes changed every seed's timing, and two tests of the simulator failed. Neither had to do with placement.

- A repair ran at 3 MB/s over round trips of 8 to 24 ms. A path's length is first guessed as its first round trip less the link's queue, and jitter counted as a queue. The guess then stayed too low, and the window at its least. Jitter is now left out.
- With every link losing 3% of its packets, one machine was called slow in 2 seeds of 40. It must now also have been late twice as long as the best backup over about sixteen seconds. That leaves 1 seed of 40, so it is no cure.
