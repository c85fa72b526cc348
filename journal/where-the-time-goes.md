# Where the main job's time goes

**The question for many machines.** On one machine all nodes share a disk and a kernel, and there is no network. With twenty simulators on each core of separate machines, are the cores busy, is it a tail,
or do they wait? That decides between less work for each step, moving work, and other coordination. Sixteen machines of eight cores are enough for several sections.

## 128 nodes, before the work on speed

One run of `benchmarks.full_size --warm-up-s 60 --rate-s 60 calm` under [`benchmarks.time_spent`](../benchmarks/time_spent/README.md), with the engine of `5d9658f3` built without link-time optimisation. It had 2,560 simulators on sixteen virtual machines of eight cores.
**That is a sixteenth of full size,** which is kept for the faster engine. Traffic goes through tunnels on the machines' own cores, at 1,500 Mbit/s, and processors differ up to twofold. Every answer was right, and 22.4% was useful.

The limit is the nominal processor time of the work, on cores that do nothing else. The job's shape with no engine keeps 95% of that. **The last machine took eight times the limit, and the median one five times.**

|  | Every simulator has stepped | 8.0 s of work on each core | 16.0 s of work on each core | 32.1 s of work on each core |
| --- | --- | --- | --- | --- |
| Limit, s |  | 8.0 | 16.0 | 32.1 |
| Half; 90%; the last, s | 19.3; 24.0; 26.6 | 66.6; 85.9; 94.2 | 102.3; 136.7; 160.7 | 168.1; 218.2; 256.2 |
| % of the cores: useful work | 7.4 | 16.5 | 22.5 | 21.8 |
| % of the cores: workers, beyond that | 41.4 | 30.9 | 29.8 | 24.4 |
| % of the cores: writing and trying snapshots | 4.8 | 7.7 | 0.9 | 0.6 |
| % of the cores: nodes | 12.6 | 19.9 | 20.1 | 18.7 |
| % of the cores: other programs and the kernel's threads | 11.0 | 11.6 | 12.4 | 11.8 |
| % of the cores: waiting for a disk | 0.2 | 0.5 | 0.7 | 0.7 |
| % of the cores: waiting for the hypervisor | 11.3 | 9.7 | 9.9 | 9.0 |
| % of the cores: idle | 11.4 | 2.8 | 3.8 | 12.7 |
| % of the cores: in the kernel, of all the above | 39.2 | 39.8 | 36.1 | 32.7 |
| % of the cores: in the network's interrupts, of those | 1.8 | 2.7 | 2.6 | 2.5 |
| % of the time that a disk is busy | 39.6 | 56.6 | 59.7 | 55.3 |
| MB/s that a machine sends | 17.4 | 36.2 | 19.1 | 11.5 |
| MB/s that a machine writes | 42.6 | 61.7 | 34.8 | 33.2 |

|  | The median machine | host-6 | host-10 | host-13 |
| --- | --- | --- | --- | --- |
| Finished, s | 168.8 | 204.5 | 231.9 | 256.2 |
| Simulators that it stepped | 154 | 160 | 160 | 160 |
| % of the cores: useful work | 19.0 | 15.7 | 13.8 | 12.5 |
| % of the cores: workers, beyond that | 32.9 | 32.9 | 31.0 | 27.1 |
| % of the cores: writing and trying snapshots | 4.1 | 3.9 | 3.6 | 2.9 |
| % of the cores: nodes | 19.8 | 19.9 | 20.5 | 12.3 |
| % of the cores: other programs and the kernel's threads | 11.8 | 8.6 | 12.5 | -4.2 |
| % of the cores: waiting for a disk | 0.6 | 0.6 | 0.6 | 0.7 |
| % of the cores: waiting for the hypervisor | 7.2 | 13.4 | 13.4 | 43.4 |
| % of the cores: idle | 4.5 | 4.9 | 4.4 | 4.8 |
| % of the cores: in the kernel, of all the above | 37.7 | 34.6 | 37.3 | 24.0 |
| % of the cores: in the network's interrupts, of those | 2.5 | 2.3 | 2.7 | 1.5 |
| % of the time that a disk is busy | 54.3 | 63.0 | 62.6 | 75.9 |
| MB/s that a machine sends | 21.6 | 19.9 | 21.2 | 11.3 |
| MB/s that a machine writes | 44.4 | 37.3 | 40.8 | 20.8 |

Each column's shares run from the last column's 90% to its own. The job was told to stop at 138 s, so the last column holds its final episodes, as machines fell idle. A process's time includes what the hypervisor took while it ran, so "other programs" is too low where much was taken.

| Overhead of one call, ms | Typical | The slowest 1% |
|---|---|---|
| A step | 413 | 1,499 |
| A reward | 818 | 2,991 |
| An offer, between machines | 215 | 3,901 |

A step mostly waits for the other nineteen on its core: 120 ms would be the floor.

**The answer: the machines are busy.** They are idle for under 4% of the time and wait for disks for under 1%, so coordination is not the limit here. For each unit of useful work, workers spend 1.3 more, nodes 0.9, and tunnels and the driver 0.6.
A third of all time is in the kernel. Snapshots take 5 to 8% in the first minute and a half, and then under 1%. So each step must cost less, in workers first and then in nodes. And 41% of tasks left their node, though all nodes were equally full.

**The last machines were slower, and had no more work.** The hypervisor took 13 to 43% of their time, against 7% of the median one's. Nothing moves simulators off such a machine ([N970](../docs/known-issues.md#work-can-wait-for-ever-or-for-you)), so the tail from 90% to the last is 15 to 18% of the run.

## The same, with workers that run ahead

**The question.** Running ahead, deferred appends, rests and more slots for tasks took eight crowded nodes on one machine from 22% to over 50%. Does that hold on separate machines, and what is the largest cost then?

One run as above, of `5ae2d528`, on other machines, whose network carried 2,900 Mbit/s. Every answer was right, and **47.0% was useful**. The hypervisor took half as much as before, which accounts for a point or two.
The median machine took 2.8 times the limit, and the last 4.8.

|  | Every simulator has stepped | 10.9 s of work on each core | 21.7 s of work on each core | 43.4 s of work on each core |
| --- | --- | --- | --- | --- |
| Limit, s |  | 10.9 | 21.7 | 43.4 |
| Half; 90%; the last, s | 17.1; 20.8; 23.3 | 49.5; 57.5; 84.7 | 75.4; 84.5; 123.7 | 120.8; 136.8; 207.2 |
| % of the cores: useful work | 14.3 | 27.8 | 44.0 | 47.4 |
| % of the cores: workers, beyond that | 46.4 | 31.4 | 27.7 | 26.0 |
| % of the cores: writing and trying snapshots | 3.5 | 9.6 | 2.2 | 1.0 |
| % of the cores: nodes | 9.9 | 14.0 | 11.7 | 11.3 |
| % of the cores: other programs and the kernel's threads | 11.3 | 9.4 | 8.3 | 8.2 |
| % of the cores: waiting for a disk | 0.1 | 0.1 | 0.1 | 0.1 |
| % of the cores: waiting for the hypervisor | 4.1 | 6.3 | 4.6 | 4.5 |
| % of the cores: idle | 10.6 | 1.0 | 1.3 | 1.5 |
| % of the cores: in the kernel, of all the above | 42.9 | 40.4 | 34.8 | 33.9 |
| % of the cores: in the network's interrupts, of those | 1.4 | 2.2 | 1.8 | 1.6 |
| % of the time that a disk is busy | 20.4 | 27.6 | 24.4 | 24.7 |
| MB/s that a machine sends | 16.3 | 50.0 | 23.9 | 17.5 |
| MB/s that a machine writes | 36.0 | 74.3 | 39.1 | 29.2 |

|  | The median machine | host-8 | host-13 | host-3 |
| --- | --- | --- | --- | --- |
| Finished, s | 120.8 | 136.4 | 137.2 | 207.2 |
| Simulators that it stepped | 160 | 160 | 160 | 154 |
| % of the cores: useful work | 36.0 | 31.8 | 31.7 | 21.0 |
| % of the cores: workers, beyond that | 31.8 | 32.6 | 33.0 | 28.9 |
| % of the cores: writing and trying snapshots | 4.1 | 4.0 | 4.1 | 3.6 |
| % of the cores: nodes | 12.7 | 13.5 | 13.3 | 10.6 |
| % of the cores: other programs and the kernel's threads | 8.9 | 10.3 | 10.8 | 2.6 |
| % of the cores: waiting for a disk | 0.1 | 0.2 | 0.1 | 0.1 |
| % of the cores: waiting for the hypervisor | 3.0 | 4.0 | 4.2 | 29.5 |
| % of the cores: idle | 3.3 | 3.0 | 3.0 | 3.2 |
| % of the cores: in the kernel, of all the above | 37.1 | 38.8 | 38.7 | 30.1 |
| % of the cores: in the network's interrupts, of those | 1.9 | 1.8 | 1.8 | 1.5 |
| % of the time that a disk is busy | 22.3 | 33.5 | 27.9 | 32.2 |
| MB/s that a machine sends | 32.6 | 26.2 | 28.3 | 13.1 |
| MB/s that a machine writes | 51.3 | 40.7 | 44.9 | 19.9 |

| Overhead of one call, ms | Typical | The slowest 1% |
|---|---|---|
| A step | 168 | 1,280 |
| A reward | 41 | 411 |
| An offer, between machines | 176 | 9,005 |

**The answer: it holds, and the machines are still busy.** For each unit of useful work, workers now spend 0.55 more, nodes 0.24, and tunnels and the driver 0.17. So workers are still the largest cost. Only 1% of tasks leave their node.

**Two things got worse.** The slowest offers take over twice as long, and the learner made 19 updates where it had made 27. Neither has been traced. Offers all go to one actor for each section, which shares its core with twenty simulators.

**The tail is one machine,** of which the hypervisor took 30%. It finished 70 s after the 90%, and kept its simulators.

## Full size

**The question.** Do the shares of 128 nodes hold on 2,000, and what gives way first: the launch, the learner, the coordinators or the slowest machine? Only that size can say, since all four grow with it.

One run as above, of `2819dc96`, with 40,000 simulators on 2,000 nodes: 250 virtual machines of eight cores, taken as they came. Every answer was right, no living node was declared dead, and **40.5% was useful**.
The limit is counted as above. The median machine took 3.6 times the limit, and the last 7.6.

|  | Every simulator has stepped | 9.7 s of work on each core | 19.3 s of work on each core | 38.7 s of work on each core |
| --- | --- | --- | --- | --- |
| Limit, s |  | 9.7 | 19.3 | 38.7 |
| Half; 90%; the last, s | 23.9; 37.8; 72.4 | 56.4; 77.9; 139.1 | 90.7; 118.9; 199.5 | 139.9; 183.2; 293.0 |
| % of the cores: useful work | 14.5 | 23.9 | 33.9 | 40.3 |
| % of the cores: workers, beyond that | 34.3 | 23.6 | 22.3 | 22.0 |
| % of the cores: writing and trying snapshots | 2.9 | 10.3 | 3.6 | 1.6 |
| % of the cores: nodes | 12.8 | 16.6 | 15.5 | 13.8 |
| % of the cores: other programs and the kernel's threads | 12.8 | 13.1 | 11.9 | 11.4 |
| % of the cores: waiting for a disk | 0.1 | 0.2 | 0.2 | 0.2 |
| % of the cores: waiting for the hypervisor | 10.8 | 10.4 | 10.1 | 8.7 |
| % of the cores: idle | 12.1 | 1.7 | 1.8 | 1.8 |
| % of the cores: in the kernel, of all the above | 38.6 | 41.2 | 39.8 | 38.8 |
| % of the cores: in the network's interrupts, of those | 2.1 | 2.8 | 2.6 | 2.4 |
| % of the time that a disk is busy | 28.7 | 34.8 | 36.5 | 35.0 |
| MB/s that a machine sends | 19.0 | 55.6 | 48.5 | 37.6 |
| MB/s that a machine writes | 32.7 | 81.8 | 66.5 | 50.5 |

|  | The median machine | host-16 | host-233 | host-44 |
| --- | --- | --- | --- | --- |
| Finished, s | 139.9 | 283.2 | 289.6 | 293.0 |
| Simulators that it stepped | 160 | 160 | 160 | 160 |
| % of the cores: useful work | 27.6 | 13.7 | 13.3 | 13.2 |
| % of the cores: workers, beyond that | 25.0 | 24.2 | 22.4 | 22.4 |
| % of the cores: writing and trying snapshots | 4.1 | 6.3 | 4.7 | 4.0 |
| % of the cores: nodes | 16.4 | 14.6 | 15.2 | 11.6 |
| % of the cores: other programs and the kernel's threads | 15.1 | 2.0 | 0.7 | -4.6 |
| % of the cores: waiting for a disk | 0.2 | 0.2 | 0.2 | 0.1 |
| % of the cores: waiting for the hypervisor | 5.6 | 35.5 | 39.6 | 49.7 |
| % of the cores: idle | 5.5 | 2.6 | 3.2 | 2.8 |
| % of the cores: in the kernel, of all the above | 42.7 | 30.1 | 28.3 | 24.1 |
| % of the cores: in the network's interrupts, of those | 2.8 | 2.1 | 2.0 | 1.7 |
| % of the time that a disk is busy | 32.6 | 48.1 | 49.7 | 48.4 |
| MB/s that a machine sends | 55.3 | 31.5 | 34.0 | 20.0 |
| MB/s that a machine writes | 65.9 | 50.1 | 44.7 | 32.0 |

| Overhead of one call, ms | Typical | The slowest 1% |
|---|---|---|
| A step | 182 | 1,603 |
| A reward | 48 | 550 |
| An offer, between machines | 230 | 8,282 |

**The answer: the machines are busy here too, and a step's cost in workers has not grown.** They idle for under 2% of the time. For each unit of useful work, workers spend 0.55 more, as on 128 nodes, nodes 0.34 for 0.24,
and tunnels and the driver 0.28 for 0.17. The hypervisor took twice as much. Each machine sent and wrote about twice as much in the later phases, for a reason that this run did not record.

**The last machines were slower, and had no more work.** The hypervisor took 35 to 50% of their time, and all three kept their 160 simulators. The tail from 90% to the last is 38% of the run.

**What gives way first** is whatever must answer promptly from a crowded core:

- The learner made five updates in the measured minute and the time before it. On 128 nodes it made 19.
- Over 256 pairs of nodes took their link for broken and went through a third, though no link had been cut. Nodes logged over 1,400 stalls of a shard, and as many evictions of a copy. Only each machine's last 300 warnings were kept.
- The checkpoints of every kind of actor fell behind.
- The launch took 54 s, and the last simulator first stepped after 72.

**Why each machine sent twice as much,** by its logs. From 200 machines on a shard has four copies for three, which is half as much again. And images were still being written in the later phases, at 1.6 times the share of the cores.
Most evictions were probably only asked for, and held back by the leader, since only 112 lines say that a shard was short of copies. [The links](broken-links.md#links-that-only-seemed-broken), [the learner](favourites.md) and [the slow machines](spreading-again.md#a-machine-whose-hypervisor-takes-its-time) have their own entries.
