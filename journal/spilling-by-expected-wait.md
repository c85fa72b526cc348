# A queue of trifles is left to drain

**The problem.** Any job that had waited 1 ms was offered to other nodes, by the length of its queue. Moving a task
takes a letter there and one back, each logged at both ends. For an empty task that is more work than running it, and
it falls on the nodes' own threads, which are the bottleneck.

**The two designs.** Commit `c7ef4af` is the last to spill by length alone. Now a queue knows about how long its jobs
run. If that is under 100 µs, it spills only when none of them has started for 3 ms, which means that other work has the
cores, or when one has waited 200 ms, which means that the node cannot keep up. Other queues spill as before.

Tasks a second, in alternating runs of 2 s on 16 cores of a shared and very busy machine. The builds differ only in that
limit, set to zero for the first column.

| Work | By length | By expected wait |
| --- | --- | --- |
| A driver's batches of 1,000 empty tasks, 4 nodes | 80,000; 92,000; 83,000 | 110,000; 120,000; 128,000 |
| Declared tasks that create empty tasks, 8 nodes | 315,000; 283,000; 292,000 | 446,000; 428,000; 372,000 |

The limit of 100 µs is an estimate: tasks near it were not measured. A trifle that is shut out by long tasks now waits
3 ms before it moves, where it waited 1 ms.
