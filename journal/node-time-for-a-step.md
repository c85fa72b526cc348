# The node's processor time for a step

**Problem.** With workers running ahead and [appends deferred](node-appends.md), the main job's machine was full. Its target allows the nodes' loops 250 µs for a step and its reward. They took 630, and their other threads 220.

All figures are of four nodes on a quiet machine of 32 cores, for one step and its reward. Its host's other tenants moved the same build between 54% and 60% useful within five minutes, so whole runs show only large gains.

## Where a loop's time goes

A step brings 9.6 requests in 7.5 reads, 4.1 writes to workers, 6.7 turns and 0.16 saves. From `perf`, before any change below:

| | % |
|---|---|
| Serving requests | 20 |
| Polling every part after each turn, and finding the next deadline | 17 |
| Saves: packets with TLS, frames, and starting the log's writes | 15 |
| Writes to workers, nearly all in waking them | 18 |
| Waiting in `epoll`, with the switch | 11 |
| Reading and decoding requests | 8 |

The node's own code takes about 400 µs here, and about 25 for two tasks in a batch. So nearly all of it is cache misses, and what counts is how much code and data a turn touches.

## Rounds

A shard has 22 parts with timers, and a turn polled them all. Now *routine* requests are followed by a poll of the three parts that they pass through, and all are polled in a *round* (`shard/rounds.rs`). One follows any other input at once, and otherwise comes every 4 ms, or within 16 once the shard falls quiet.

*A flag on each part, set by whatever touches it,* was not built. Most parts read the tables, which every request changes, so each would need its own rule, and a forgotten one would be a hang. With rounds a forgotten one is 16 ms of delay.

A step now has 1.7 rounds for 6.7. In runs with about the same utilisation the loops took 570 and 549 µs, against 616 and 594: **about 7% less.**

The new timings made two old faults show in the simulator. An evicted task could not leave a full node, and a download's first pieces gave up their room too soon.

## A call between nodes

Timestamps in the nodes, in one run that kept 58%. These are medians and 90th percentiles, in ms.

| | |
|---|---|
| One write of a log, with its sync | 0.44; 0.84 |
| One that grows the file, or is large: 8% of them | 0.96; 1.85 |
| A save, on three copies that share the disk | 1.29; 2.6 |
| Then the deferred appends before the message, which are part of its save | 0.19; 0.39 |
| An offer: from its caller's node to its actor | 1.69; 2.9 |
| In the actor's worker | 0.78; 3.2 |
| Back to its caller's node | 1.80; 3.7 |
| A batch: in its node, both ways | 0.13 |
| In its worker, with 2 of work | 6.0; 9.1 |

So a call's two saves are 3 ms of its 5, and neither can go without a rollback across nodes. A batch mostly waits for a core.

## Where it stands

With [the guided build](guided-build.md) and the workers' changes, the loops take 400 µs and the other threads 140 to 170. **The budget of 250 is missed.** In one run that kept 68%, a save took 0.99 ms, an offer 4.2 and a deposit 4.3.
A batch took 5.1, and one reward in a hundred waited 3.7 ms for one of its node's two free slots. So **both p99s are still about 7.5 ms.**

**Sixty simulators that sleep,** all on one node of three with 64 CPUs each, made 66% of their steps in one run. The target is 93%, with the loop half idle, and it never was. Only 37% of the rewards ran on that node, which has four slots for them.

Behind a round trip of 20 ms, on a busy machine, 11 of 15 operations met [their targets](round-trips.md). A put of 1 MB took 2.0 round trips for 1, calls with 200 kB 2.4 for 2, and a new actor elsewhere 5.2 for 3. That was not repeated on a quiet one.
No message goes in advance of its save while appends are deferred, so by the code the main job's calls between nodes take three round trips.

## What gained nothing

| | The loops, µs | Useful, % |
|---|---|---|
| As it was | 629 | 54.3 (51.5 to 54.7) |
| Loops never spin | 645 | 54.0 (52.6 to 54.4) |
| That, and two of a step's writes ride on others | 588 | 54.5 (52.0 to 55.0) |

- **Huge pages for the node's heap, and for its code too,** were the first guess at those misses. Three runs had 714, 608 and 584 µs, between runs of 616, 623, 626 and 549 with none.
- **Growing the log by 512 kB,** not 128, made those writes 3.6% of all for 8%, and took each from 0.96 ms to 1.41. The time lost was about the same.
- **One watermark a turn** could save under 1% of the node's time, and **replies before the poll** about 12 µs of a hop of 190.
- **A ring in shared memory** for workers' requests was not built. A worker's map is read-only, since a writable one would be a way past its output gate.
