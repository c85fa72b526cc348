# Tasks on a crowded node

**The problem.** Twenty simulators that reserve no CPU share a node of one core. It had one slot for tasks, and the kernel gave that task a twentieth of the core. So tasks queued for seconds, with no fault.
The deepest went first, and each episode is deeper than the last, so whoever lagged waited longest. And the node reported a free core between two tasks: on 128 machines 41% of the tasks left their node, though all were equally full.

**What was built.** A node is *crowded* while three actors for each core are in a call, and their calls compute for 15% of the cores' time. Then tasks that are known to take under 10 ms:

- have up to seven more slots for each core. Longer ones do not, since `num_cpus` is also how users bound their tasks' memory;
- go oldest first once they have waited 100 ms;
- leave only after half a second. And no task that could run where it is goes to a crowded node before it is overdue.

Eight nodes of one core, on a quiet machine, from the tenth to the twentieth second of the main job. The first images were being written. Three runs each:

| | Before | After |
|---|---|---|
| Useful, % | 21.9, 23.4, 24.5 | 29.3, 30.7, 32.5 |
| The same in the first ten seconds | 31.5, 33.5, 36.0 | 30.6, 30.8, 31.9 |
| A task's overhead at the median, s | 2.0 to 2.5 | 0.31 to 0.35 |
| At p99, s | 9.5, 10.5, 15.5 | 3.5, 4.0, 4.9 |
| Rewards that ran where they were made, % | 99 to 100 | 90 to 92 |

On four nodes of eight cores, which are not crowded, the job kept 38.9, 40.9 and 43.3% useful against 41.3, 41.9 and 43.0, and 99% of its tasks stayed. The host kept the first two of those runs waiting.

The tail, and probably most of the tasks that leave, are of the first seconds: no task of the function has ended yet, and each new worker imports its modules with a twentieth of a core.
With rests, cheaper images and deferred appends as well, one run of three nodes had a p99 of about 5 s from its third to its ninth second, and of 250 to 390 ms from the fifteenth. Of all its rewards 96% stayed.

**Weighed, and not built.** To take the actors' work off the CPU that a node reports as free would also keep actors and groups away, and change `available_resources`.
