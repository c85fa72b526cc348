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

## Where a move is slow

On ten virtual machines with a round trip of 1.4 ms, three quarters busy, recomputing lost values on about one core of
36 cost the main job 30% of its rate, for as long as it went on. A 50 ms task held one of a node's two free cores, so its
0.2 and 0.5 ms tasks waited 1 ms and were moved. A move there costs more CPU than such a task, so the other machines
filled up too and began to move theirs. The nodes' own threads went from about 0.17 of a core to 0.3.

So patience now follows the price. A shard times its saves, and takes a move to cost three of them. A task that is known
to take under 0.9 ms leaves once it has waited that long, or if its queue would take more than half as long to drain.
Where saves take under a third of a millisecond nothing changes. `2c88cc2` is the last commit with a fixed patience.

One run each, *measured* on those machines:

| | Fixed 1 ms | Three saves |
| --- | --- | --- |
| The main job's rate during that recovery, second by second | 66 to 79% | 77 to 92% |
| Its tasks that stayed on their node, with no fault: declared; undeclared | 97.8%; 94.4% | 99.4%; 98.0% |
| Their p99, ms: declared; undeclared | 11.8; 15.8 | 11.8; 18.4 |
| p99 of the skewed rate, ms | 6.2 | 8.3 |

The tail of a node that really is overloaded is longer by about a save. That was accepted, for a cluster that does not tip over.
