# Taking the node out of a step

These have since been [deleted](bugs/R7-lapsed-session.md), because they were part of exclusive sessions.

**Problem.** With declared simulators on 29 of 32 cores, a step and its reward cost about 950 µs of CPU and 11 context
switches, where the spare cores allow 700 µs. The node woke nearly four times a step: see [cost-of-a-step.md](cost-of-a-step.md).

**Chosen.** The node joins a rollout and its actor by a socket pair, and goes on logging every call and result, afterwards.
It finds them in a ring of shared memory, whose frames outlive their writer as a socket's do, but wake nobody.
`crates/protocol/src/exclusive.rs` has the argument for safety.

Two designs were dropped on paper. If workers held their reports back and wrote them in batches, a crash of the rollout would
leave its actor ahead of the log, and so cost the actor a replay. Running the rollout inside the actor's process would
put its threads behind each step's hold on the interpreter's lock.

**What nearly went wrong.** A kill used to overtake everything, so it could fail a call whose reply had just been shown. Now
the actor's process is killed first, and the actor is buried once all that it wrote is read. And a get whose task was not
waiting in it, such as a future's, could be offered a hotline after the streak was over. Both were found by reading.

## The budget of a step with its reward

CPU in µs and context switches, from the kernel's scheduling counters in the main job on 32 cores. *Before* is from
[cost-of-a-step.md](cost-of-a-step.md), which left out the reward's 200 µs; *now* is the median run below. Both spread
the work of each episode over its steps.

| | Before | Now |
|---|---|---|
| The node's loop | 280, 3.8 | 180, 1.7 |
| The node's other threads: before only the log's, now those for blobs too | 50, 1.4 | 70, 0.5 |
| Rollouts, rewards and other workers, less the reward itself | 250, 4.0 | 420, 4.0 |
| The simulator, less the step itself | 370, 2.3 | 240, 2.2 |

The old figure for workers cannot have counted all of the main job's threads: the same probe gave 930 µs and 9.9 switches
for that row with hotlines off and the old way of timing, on a busier host.

| A step and its reward, by themselves | Through the node | By a hotline |
|---|---|---|
| System calls (`strace -f -c`, one embedded node, actors sleeping at once) | 25.6 | 8.7 |
| Of those, writes to a socket | 8.1 | 2.1 |
| The node's wake-ups | 4.6 | 0.5 |
| Packets and syncs that the step itself forces | none | none |
| Encodings of the call, the log's included (from the code); as many of the reply | 3 | 3 |

[Allocations were counted later](cost-of-a-step.md). Shards still save for an episode's other calls, and every 16 ms.

## Both sides

The switches (`UPWELL_KNOBS`) are in `b17fa5b`, and `fbb21d8` removes them. This is the main job at that commit, with
`--nodes 4 --declared --share 0.9`: the median and range of three runs of 5 or 6 s, taken in turn.

| | Utilisation | Task p99, ms | Actor call p99, ms | The node: µs and switches a step |
|---|---|---|---|---|
| As it is | 0.835 (0.829–0.857) | 5.2 | 6.7 | 179, 1.8 |
| Calls pass through the node | 0.795 (0.764–0.803) | 5.4 | 8.2 | 265, 3.2 |
| Reports go by socket, not by the ring | 0.834 (0.824–0.848) | 4.6 | 5.7 | 225, 2.8 |
| The actor sleeps at once, not after 0.5 ms | 0.841 (0.838–0.846) | 5.0 | 6.3 | 168, 1.8 |
| Calls are timed in the [old way](main-job.md) | 0.815 (0.802–0.835) | 5.2 | 6.8 | not taken |

So of the 13 points gained since `4e56905`, about two are the benchmark's own, and four are hotlines'. The rest came with
rewards that stay in their rollout, a longer time slice and cheaper saves.

**The ring and staying awake gain nothing here**, although single runs on busy hosts had suggested six points for the ring, and
the switches were removed on that evidence. Sockets even had the better p99, for a reason that we have not found. The ring
stays because it spares the node a wake-up a step, and one thread must serve a machine with many more simulators than these
seven. Staying awake stays for steps much shorter than these. Both reasons were
[measured later](pruning-fast-paths.md), and hold.

Also tried, in single runs on quiet hosts. These experiments are not in the history.

| Change | Main job | `simulators` | Kept |
|---|---|---|---|
| A 700 µs time slice for task workers, not 100 | 0.809 → 0.835, 0.830; 11 → 6 switches among the workers | 0.870 → 0.877 | yes |
| 2.5 ms | 0.824 | | no |
| The rollout yields its core once before it runs its rewards | | 0.870 → 0.879, 0.883 | yes |
| Each simulator pinned to a core, with its rollout beside it | 0.81 → 0.835, 0.824, against a run with more stolen time | | no |
| The same, and the threads that run rewards on the spare cores | 0.790, with much stolen time | | no |

Pinning was left out because the gain is within what stolen time explains, and a user's threads would inherit it.

**Wrong guesses.** Rewards were to be kept by their rollout, but 30% went to the node all the same, since their
*mean* time included every wait for a core. Now
a quick run counts for more than a slow one, and over 95% stay (one run on 8 cores). Every sixteenth call forced a save; now one is asked for only when the
lazy ones fall behind.

## What is left

The main job keeps 83% of the cores useful, and 90% would need a mean overhead of 0.26 ms; Python with no engine has 0.23.
A step in the middle of an episode has a median of 0.54 ms. The counters show why: the simulator waits 0.44 ms a step for its
core, which is what its rollout, the reward and the thread that times it take, while 4% of the machine idles. Our guess is
that the kernel stops looking for an idle core when a machine is this full. Packed perfectly, today's CPU time would allow 88%.

An episode's first step, its offer, its deposit and its batch have medians of 4 to 6 ms, as they wait for several saves or
hops. They are 3.5% of actor calls and 1% of tasks, so they set the p99.

Hotlines are not offered to undeclared code, to an actor that may not be restarted, in a placement group, for calls with refs
as top-level arguments, or to a task that makes a call before it has read the last reply. Large replies go by the node.
