# The climb: real machines, up to 1,968 nodes

The figures on this page are of commits up to `d39d859`. They were not taken again after the fixes that followed, which [cost some speed](cost-of-the-fixes.md)
and made images the default checkpoint. Declared code then had two fast paths that are gone: it [ran brief children itself](kept-children.md), and stepped an actor with no save.
So figures of its speed have been taken out, though the plots still have them. Where it is only the load under which something else is shown, the load would now be heavier for the nodes.

**Every figure here is measured**, one run each, on virtual machines whose traffic goes through tunnels on their own cores. Their
processors may differ twofold. Each node had one core and `disk` durability. `benchmarks.climb`, which is now part of [benchmarks/full_size](../benchmarks/full_size/README.md), made
the runs on any list of hosts, and `journal/results/climb` has the summaries. Those of the largest size are copied from what the runs printed, since the files were lost.

**In short.** 1,968 nodes joined and ran tasks, and the main job ran right
on 1,795. **With 39,360 simulators it collapsed**, so neither deaths nor a partition were survived at that size. The cause is
[mended on 128 nodes](#on-a-narrow-network), and [the run at full size](full-size-runs.md) has what happened next. The promised 5 ms is not met.

| Nodes | Machines | Commit |
|---|---|---|
| 20 and 100 | 10 and 50, of two cores. The driver had two more | `8917489`; the deaths, about `3ce1458` |
| 128 | 16, of eight cores | `9741485` |
| 1,968, and after a restart 1,795 | 246, of eight cores | `3082ff7` |

The aim was 1,000 machines of two cores. They started at thirty a minute, which was too slow, so that was
not tried. A start of 200 failed. On 260, where 520 nodes had joined in 38 s, a few machines kept losing their links to half of
the rest, and neither of two runs ended in the time that it was given. [Nodes now go round such links](broken-links.md).
Of 250 larger machines four could not be set up. After the restart only 1,795 nodes joined, and we did not find out why. Restarting 128 loaded nodes in the same way did not repeat it.

## The rate

Tasks on every node create 750 tasks of 0.5 ms a second. Every answer was right.

![The rate at each size](results/climb/rates.svg)

| | Nodes | Seconds | Done a second | Overhead p50, p99, p99.9, ms | Bare round trip |
|---|---|---|---|---|---|
| Nothing declared | 20 | 10 | **9,500** | 4,500, 12,000, 13,000 | 3.9, 49, 88 |
| | 100 | 10 | **44,800** | 5,300, 14,000, 14,000 | 3.8, 49, 77 |
| Ray, even | 20 | 5 | 5,500 | 9,100, 19,000, 19,000 | 2.6, 15, 31 |
| | 100 | 5 | 28,300 | 6,900, 26,000, 27,000 | 2.3, 18, 65 |

- Under an even declared load, the median node's memory grew from 10 MB among 20 nodes to 19 MB among 1,968, and its connections from 17 to 26.
  [The run at full size](full-size-runs.md#the-rate) has the rate on 2,000.
- With nothing declared the machines are full. Each task needs about seven packets, and a packet costs about 120 µs here.

## The main job, on three quarters of the cores

Fifteen seconds each. Every answer was right. Beyond fifty nodes the job is [in sections](main-job.md#sections) under one learner.

| | Nodes | Useful, of a possible 78% | Tasks: p50, p99, p99.9, ms | Actors' calls | Bare round trip |
|---|---|---|---|---|---|
| Nothing declared | 20 | 37% | 3.7, 21, 36 | 5.6, 28, 59 | 1.5, 9.0, 22 |
| | 100 | 37% | 3.5, 22, 40 | 5.6, 26, 49 | 1.4, 9.9, 20 |
| Ray | 20 | 15% | 14, 135, 1,800 | 15, 169, 550 | 2.1, 27, 47 |
| | 100 | 10% | 21, 410, 1,900 | 15, 438, 2,300 | 2.1, 37, 112 |

These machines' own p99 is over 5 ms, so we aimed at 2 ms above it. **Tasks and calls both miss that.**
A simulator shares its one core with its rollout, its rewards, its node and the tunnel.

## Twenty simulators to a core, and faults

The job is declared. A twentieth of the machines, or one of ten, froze at the same instant and stayed silent. In other runs a tenth
were cut off for 30 s, while a driver on each went on submitting.

![The rate after a fault](results/climb/faults.svg)

| | Target | 20 nodes | 100 nodes | 128 nodes | 1,968 nodes |
|---|---|---|---|---|---|
| Simulators; all are stepping after, s | 60 | 400; 6.5 | 2,000; 8.8 | 2,560; 7.6 | 39,360 |
| Useful, before the fault | | 51% | 50% | 57% | **collapsed** |
| Deaths: work lost, s | 5 | 1.5 | 1.3 | 0.8 | |
| Longest that a simulator stood still, s | 10 | 5.5 | 7.1 | 9.7 | |
| Worst second | 80% | **64%** | **71%** | 83% | |
| Partition: work lost; longest stall, s | | 1.7; 12.6 | 1.7; 13.6 | not run | not run |
| Cut-off drivers' submissions; dropped | none | 324; 0 | 1,670; 0 | | |

Every answer was right in the runs that ended. The partitions were of the 18 and 94 nodes that were left, and came before
[replays were favoured](crowded-replays.md) as much as now; deaths then gave stalls of 6.6 and 11.0 s.
Seen from outside, the median small machine averaged 48% of its CPU and 21% of its memory in the half minute before the deaths, and the
median of the 250 had 76% and 16%. That includes the start. From inside, in an earlier run on ten machines, CPU was 99% busy and 1.7 GB was in use.

**Ray** did not get this job going on the same machines, so we stopped it. On 20 nodes it had ended 235 episodes after 162 s, where Upwell
ended 1,700 in 93. On 100 it had 1,341 after 155 s, and had never updated the weights.

So both were also given 15 simulators on 20 nodes, and lost one machine of ten. Those were ten of the larger machines, with the nodes held to two
cores and the tunnel free to use others. Upwell, at `a293020`, kept 67% useful, lost 0.14 s, had every simulator back in 1.8 s, and was right.
On Ray some rollouts had still not ended two minutes after the stop, and the run gave no report. Ray was not run skewed, or through a partition.

## The collapse

Each of the 246 machines carried 160 simulators, with their checkpoints and weights, and the median one sent 22 GB in three minutes. Pairs of
nodes began to lose each other for seconds, and the weights were never updated. Then 13 machines were frozen. In that half minute there were
257 false deaths in the logs of the quarter of the nodes that we kept. The run had not recovered when we stopped it, two minutes after the
fault, so its answers were never checked.

The same load on each of 16 such machines ran well, as above. With their links capped at 300 Mbit/s it collapsed too. So we take the cause to
be a network that cannot carry the checkpoints, but did not measure that network's limit.

## On a narrow network

[The causes](congestion.md) have since been mended. These runs are of `374b05f`, on sixteen machines of eight nodes with twenty simulators on each node, declared. One machine
froze half way through 40 s. [250 machines were run later](full-size-runs.md).

| | No cap | 300 Mbit/s each way | The same cap, before |
|---|---|---|---|
| Useful, before the fault | 58.7% | 57.5% | Never finished starting |
| Updates of the weights | 26 | 15 | |
| Sent by each of three machines, MB/s | 16 to 18 | 13 to 17 | |
| False deaths | 0 | 0 | 28 |
| Work lost to the death, s | 2.2 | 2.3 | |
| Stall of a simulator: p99; longest, s | 8.4; **14.4** | 7.4; **13.5** | |
| Every answer was right | Yes | Yes | |

The longest stall misses the target of 10 s, and is worse than the 9.7 s above, when every actor took a checkpoint each 2.5 s. Checkpoints have since been made
[somewhat more frequent](pacing-checkpoints.md), which was not measured here.

[`benchmarks.narrow`](../benchmarks/envelope/README.md#narrow-links) does the like on one machine. With eight machines of two nodes at 30 Mbit/s, behind 1.5 s of queue, five runs ended right, two of them through a death.
None had a false death or an eviction, and in the four where that was counted at most 0.01% of the bytes were sent twice.
