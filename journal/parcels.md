# Nodes that tipped into trading their tasks

**The problem.** Twenty nodes of one core, on ten virtual machines, made 500 declared tasks of 0.5 ms a second each with a
median overhead of 0.15 ms. At 750 it was 183 ms, the machines were 97% busy, and they stayed so. Every node had a queue of
about 120, and yet two tasks in five were moved. A packet there costs about 120 µs of the machine's CPU.

Four things fed each other.

1. Run times are wall-clock. On a full machine the mean of a 0.5 ms task reached 1 ms, so it no longer counted as brief,
   and left after 1 ms.
2. Credit for a task lapsed after 4 ms or at the next report, but a move took 30 ms. So every asker was sent to the same short
   queue. An asker also gave away more than its surplus, and was then the next to be topped up.
3. Each visitor's result went home alone, with a save and a letter.
4. A parent [kept](kept-children.md) 0.6 ms of children, which is one. Any hiccup sent the rest through the node, at twice the cost.

Each row adds to the last. One run each of 6 to 8 s, *measured*, with `benchmarks.climb`:

| | Even: overhead p50, p99, ms | Machines busy | Skewed: tasks a second, of 15,000; p50, p99 |
|---|---|---|---|
| Before | 183, 413 | 97% | |
| A queue goes by the usual run time, and brief tasks move in *parcels* | 194, 779 | 95% | 12,700; 374, 5,800 |
| A parcel counts against its node until it could have arrived, and an asker keeps its share | 0.57, 325 | 71% | 14,700; 183, 1,500 |
| Visitors' results share a save; on a node with one core for tasks, a parent keeps as much as a move takes | 0.12, 1.5 | 52% | 15,000; 6.3, 67 |

A parcel is enough tasks to fill a core for half of the time that a move takes. Where a save is under a third of a
millisecond there are no parcels.

**The wrong guess** was that single moves were the waste, so that parcels would be enough. They gained nothing by themselves:
the same tasks were still sent back and forth, in larger lots. What showed it was the queues in `upwell top`, all long at once.

**Not built.** A machine could refuse overflow while the kernel says that it is saturated. That would also catch actors that
reserve no CPU, but a neighbour's unrelated load would then keep tasks behind long ones.

**No help** for undeclared tasks, of which these nodes make 480 to 580 a second before and after. Each needs its own saves,
which came to seven packets.

**A bug in the probe.** It added up all network interfaces, and a tunnel counts a packet three times. Earlier figures of
packets on virtual machines were three times too high.

Overflow that goes on for long is now [treated as a flow](standing-credit.md).
