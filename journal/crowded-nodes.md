# Tasks on a crowded node

**The problem.** Twenty simulators that reserve no CPU share a node of one core. It had one slot for tasks, and the kernel gave that task a twentieth of the core. So tasks queued for seconds, with no fault.
The deepest went first, and each episode is deeper than the last, so whoever lagged waited longest. And the node reported a free core between two tasks: on 128 machines 41% of the tasks left their node, though all were equally full.

**What was built.** A node is *crowded* while three actors for each core are in a call, and their calls compute for 15% of the cores' time. Then tasks that are known to take under 10 ms:

- have up to seven more slots for each core. Longer ones do not, since `num_cpus` is also how users bound their tasks' memory;
- go oldest first once they have waited 100 ms;
- leave only after half a second. And no task that could run where it is goes to a crowded node before it is overdue.

CROWD_FIGURES

**Weighed, and not built.** To take the actors' work off the CPU that a node reports as free would also keep actors and groups away, and change `available_resources`.
