# Why one machine misses a p99 of 5 ms

**Problem.** The ordinary main job on four nodes of one machine keeps about 59% of the cores useful, with p99 overheads of 7 ms. The goals
are 65% and 5 ms. [We had blamed the one disk](a-busy-node.md) that the four nodes share.

All figures are *measured*, on virtual machines of 32 cores whose hosts had other tenants. Each table is of one machine.

## The disk is only a part of it

These are single runs of 4 s, one after the other (`python -m benchmarks.training --seconds 4`, with `--dir /dev/shm` for the second).

| | Utilisation | Step overhead, mean | Task p99 | Actor call p99, ms | Stolen |
|---|---|---|---|---|---|
| On the disk | 54.8%; 58.6% in a later run | 2.5; 1.9 | 8.9; 7.2 | 8.7; 6.4 | 1.4%; 0.2% |
| With no disk at all | 61.6% | 1.6 | 6.7 | 7.4 | 0.1% |
| `memory` durability | 62.5% | 1.5 | 7.4 | 6.8 | 0.6% |

So **the disk costs three to seven points, and is not what forbids the p99**. The kernel's tracepoints (`perf record -a -e
sched:sched_switch,sched:sched_wakeup,block:block_rq_issue,block:block_rq_complete`) show the rest. This is one second of one run, for each step:

| | µs | Waits of over 1 ms, in 1,000 steps |
|---|---|---|
| A write of the log, from its start until the loop hears of it: median; p99 | 307; 1,094 | |
| Of that, the device's write and its flush, at the median | 72 + 53 | |
| A rollout, its other threads or a reward waits for a core behind another of those | 663 | 51 |
| The same, behind a simulator | 151 | 35 |
| A simulator waits behind one of those, or behind another simulator | 207 | 15 |

**Five cores were idle, on average, during those waits.** When a machine is more than about 80% busy, Linux all but stops looking for an idle
core on which to wake a thread. Nor would it be free to find one: a virtual core that has halted must be woken by its host.

The rare calls matter as much. A batch had a median of 7.5 ms, and batches are 1.3% of tasks, so they alone put the tasks' p99 over 5 ms.
Offers, deposits and the first steps of episodes have medians of 3 to 4.5 ms, and are 4% of actor calls.

## The design that was built

If the kernel will not find a free core, the node can. In `2920316` every process counts itself on its core, in memory that the whole
machine shares. Whoever wakes a thread picks a core with no count and confines the thread to it, and the thread lifts that as it wakes. So
no code of a user's ever runs pinned. A further switch keeps an actor's core awake between calls, and offers it to others meanwhile. Each row
of runs was switched between the variants four times a second, so that all met the same neighbours.

Each cell is the mean overhead of a step, and then the p99 of tasks and of actor calls, in ms.

| Stolen | As it is | Wake-ups placed | And actors' cores kept awake |
|---|---|---|---|
| 0.1% | 1.96; 8.1, 8.8 | 1.80; 6.1, 7.1 | **1.71; 6.0, 5.2** |
| 0.0%, `memory` durability | 1.35; 6.9, 6.8 | 1.31; 5.9, 6.9 | 1.32; 6.5, 6.7 |
| 3.8% | 3.25; 9.2, 10.0 | | 3.70; 12.0, 12.4 |
| 3.9% | 3.33; 8.9, 10.2 | 2.90; 8.6, 9.6 | 3.60; 10.9, 12.5 |
| 4.3% | 3.26; 9.6, 10.2 | 3.34; 8.8, 10.4 | |
| 21%, with no disk | 6.78; 15.4, 19.0 | 6.36; 15.0, 18.8 | 10.15; 22.3, 28.9 |

It did what it was meant to: the time that workers waited behind each other fell by over half, in traces of two runs. Seven further variants changed
nothing that could be told from noise, among them longer slices for actors, a quarter of the cores for each node, and loops that leave a
shared core. Keeping everything off the core that takes the disk's interrupts was worse, and so were loops that never spin (4.05 for 3.26).

**It was removed in `cf5e8ae`.** At its best it gains two points and still misses both p99s. Keeping cores awake is harmful as soon as the
host is busy, which is the usual state of a rented machine. Placing alone gains about a point and one or two milliseconds of the tasks' p99.
For that, processes that do not trust each other's lives would share a table, which the prototype never clears of those that die. It is the
first thing to take up again on machines that are not virtual.

**The host decides more than any design.** The same code's steps lost 2.0 ms with 0.1% of the time stolen, and 3.3 ms with 4%.

**Wrong guesses.** We expected the log's growth, by 128 kB of zeros at a time, to show in the tail. It happens eight times a second on each
node and takes under a millisecond. We also meant to bound the gain by turning off the kernel's limit on that search, but the kernel of the
quiet machines has no such setting, so that run compared the code with itself. Its halves differed by up to 0.04 ms in the mean and 1.7 ms
in a p99, which is a fair measure of the noise above.

## On separate machines the network decides

The same switches were tried on eight machines of eight cores, with four more. The bare round trip under that load was 1.2 ms, and 5.7 at
p99, and 0.8% of the time was stolen. Each variant had about 3.5 s of one run of the ordinary job.

| | Step overhead, mean | Task p99 | Actor call p99, ms |
|---|---|---|---|
| As it is | 4.41 | 9.9 | 13.4 |
| A submission never waits to share a save | 4.51 | 9.6 | 13.1 |
| It waits for 1.5 ms, not 0.6 | 4.24 | 10.0 | 13.0 |
| TCP is asked to delay its acknowledgements | 4.28 | 9.5 | 13.7 |
| The loop never spins; always spins | 4.44; 4.27 | 9.6; 9.5 | 12.9; 12.7 |
| Wake-ups placed; and cores kept awake | 4.33; 4.25 | 10.0; 11.1 | 13.5; 15.0 |

None moved utilisation by as much as a point, so none was kept, and the four are not in the history. A reward, which is one save and
little else, takes 3.1 ms at the median: the slower of two round trips that have a long tail, and a sync behind the one under way. Each
machine sends 7,300 packets a second, about thirteen for each step, and under 2,000 when the job is declared or runs ahead.
