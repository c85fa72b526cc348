# Overflow that lasts

**The problem.** In [the climb](first-climb.md) a tenth of the nodes made 3,750 tasks of 0.5 ms a second on one core each. The
rate held, but the p99 overhead was 2.2 s on 100 nodes, and one node of 1,795 had 919 connections. Rules for a burst were being
applied to a flow. Every parcel waited for a queue to build and for a global scheduler to answer, and then went to whichever node's
turn it was. The aim was a p99 within five times the bare round trip's, and under 64 connections. **The second is met where the
machines are half idle, and the first is missed.**

## What was built

- **Standing credit.** Overflow *lasts* once a node has passed on 160 tasks a second, and one for each eight that it starts, for
  0.3 s. From then on each result renews the credit that a global scheduler gave for its task, and tasks leave for that *helper*
  unasked. A task that the helper passes on, or answers late, renews less. So there is no new message, and a helper keeps no account.
- **Global schedulers still find the room.** A node asks for one more helper when all are full, ever more reluctantly as it gets
  more. A queue that its helpers could not clear in 24 round trips is a flood, and is offered to all as before.
- **A node with heavy overflow lets its workers keep no children.** [Kept children](kept-children.md) take CPU that the node does
  not see, so five producers ran 1.9 cores of them on a node of one.
- **A hot node is granted to nobody**, and brief visitors wait in a queue of their own, a moment behind the node's own tasks.
- **Parcels go by a function's quickest runs**, and hold a whole move's worth of work.

Two other designs were weighed on paper. Helpers could advertise windows, but that is a packet for each renewal, and packets are what
a hot machine is short of. Nodes could be paired by the view, but then room would no longer be found by the global schedulers.

## Simulated

`upwell-scale steady --nodes N --nodes-each 2 --cores 1 --copies 3 --actors 0 --skewed --tunnel-us 60 --round-trip-us 1600
--skip-seconds 2 --seconds 3`. One run each.

| Nodes | Before (`742d8c3`): p99, ms; peers, median and most | After (about `ddce99c`) |
|---|---|---|
| 20 | 112; 13, 19 | 26; 6, 16 |
| 100 | 140; 50, 99 | 22; 8, 31 |
| 400 | 259; 99, 331 | 24; 9, 32 |

In the first version, on 100 nodes, standing credit alone gave 109 ms, keeping no children alone 45, and both 19.

## Measured

One run each, of declared code on 100 nodes of one core, on virtual machines of two cores whose traffic goes through tunnels on those
cores. The machines differ from one cluster to the next, so the rows are grouped by cluster. The command is `python -m benchmarks.climb
run skewed-rate --declared`, and `journal/results/skew` has the summaries of the first and last groups. Every answer was right.

| Nodes on a machine | Engine | Seconds | Overhead p50, p99, ms | Bare round trip p50, p99 | Median machine busy | Connections: median, most |
|---|---|---|---|---|---|---|
| One, with both cores (`--host-cores 2`) | Before, `17597a7` | 30 | 17, 6,100 | 2.2, 18 | 53% | 36, 99 |
| | **After, `ddce99c`** | 60 | 15, **65** | 2.6, 9.9 | 45% | 30, **38** |
| One, held to one core | After | 60 | 21, **17,900** | 2.2, 8.3 | 51% | 32, 92 |
| Two, on the same machines | After | 60 | 590, **20,900** | 3.0, 27 | 98% | 41, 81 |
| Two, on a second cluster | After the third wrong guess, below | 12 | 43, 8,100 | 1.7, 26 | 87% | 86, 97 |
| | Parcels by the quickest runs | 12 | 18, 930 | 1.6, 14 | 81% | 70, 93 |
| | Nearly as after, and saves paced | 60 | 14, 112 | 1.6, 6.1 | 67% | 33, 63 |
| Two, on a third cluster | Before | 20 | 54, 1,200 | 1.9, 24 | 87% | 88, 100 |
| | The first version, about `94f4628` | 20 | 41, 7,000 | 2.0, 26 | 88% | 58, 100 |

- **Half idle, the p99 is 6.6 bare round trips' p99**, where it was 340. The slowest hot nodes have a median of about 40 ms: half a move to gather a
  parcel, a save, the parcel's run, a save, and two hops. Smaller parcels shorten that only where the hot machine has CPU to spare.
- **A machine that is full stays seconds behind, and may be worse off than before.** Passing 3,750 tasks a second on costs the hot machine
  about 0.4 of a core in its node, and as much again in the tunnel and in the producers, which rank lowest and starve. With two nodes on
  each machine the quicker cluster kept up, and the slower one, on which the old engine was not run that way, made only 68,500 tasks a
  second of 75,000. The cure would be a cheaper task, not a better placement.
- A run of 60 s hides more of the start than a short one. Where we looked, the worst second was the first handover between producers, when
  each hot machine starts five workers.

The runs of ordinary code on 100 nodes were lost to a slip in their timetable. These are on ten machines, at `17597a7` and `ddce99c`:

| | Before: p50, p99; bare p99, ms | After |
|---|---|---|
| Ordinary code, skewed, 400 a second a node, one node with two cores on each machine | 5.9, 23; 4.6 | 5.4, 26; 5.9 |
| The even rate, declared, two nodes on each machine | 0.20, 103; 6.8 | 0.22, 114; 8.1 |
| Skewed, declared, two nodes on each machine | Not run to its end | 41, 503; 17 |

So **ordinary code has gained nothing that can be told from noise**. On five machines of two nodes its p99 went from 474 to 278 ms with the first
version, and at 750 a second the saves of its submissions filled those machines wherever the tasks ran.

Other shapes kept their rates. Medians of three alternating runs of `python -m benchmarks.shapes nested fibonacci one_driver short_and_long
--nodes 4 --cores 8 --seconds 1`, on eight cores of a very busy machine, without these changes and with them:

| Tasks a second | `nested` | `fibonacci` | `one_driver` | `short_and_long` |
|---|---|---|---|---|
| Ordinary | 6,000; 5,900 | 3,300; 3,700 | 85,000; 95,000 | 7,600; 8,600 |
| Declared | 817,000; 846,000 | 12,900; 11,400 | 76,000; 81,000 | 7,600; 7,500 |

In one of those six runs with them, one round of `short_and_long` took 1.03 s, where no other took over 0.11. That is how long a task that
has [moved twice](districts.md) waits behind a long one, but we did not find out whether that was the cause.

## Wrong guesses

1. *That the simulator's gain would carry over.* The first version was worse than nothing on 100 real nodes, after looking well on ten.
2. *That visitors were blocking the flow.* They could, and that is mended, but the tail did not move.
3. *That readers were too slow.* Each `get` took a round trip to the node, which on a full machine is longer than the gap between tasks.
   So a reader that goes in order is now sent the next 64 results that are saved. The tail did not move for that either. It stays because
   a loop over 3,000 finished results makes 240,000 to 365,000 gets a second, where it made 13,000 to 16,000 (measured, three runs each
   in a driver and in a task, on four cores of a busy machine).

What showed the cause was a line of statistics from each hot node, once a second. Its queue was a few tenths of a second long at most. But run times
are wall-clock, and on a full machine nearly every run of a 0.5 ms task took over 0.9 ms. So tasks no longer counted as brief, and left
one by one for eighty helpers, whose 6,000 packets a second kept the machine full. [The same loop](parcels.md) had been met before, and the
estimate that was made for it then was not low enough. The simulator has nearly no such runs.

**Not kept: pacing saves.** While a save was under way, the next was held back for the mean length of one, less 1 ms. One real run gave a
p99 of 490 ms with that and 1,200 without, but no fewer packets, which is within the noise. Simulated on 40 nodes, it made no difference to
the declared p99 or to the undeclared main job, and saved under 1% of the median node's packets.
