# Where a rollout wakes, and how it hands over

**Problem.** With [hotlines](hotlines.md), the declared job on 90% of the cores still missed three of its four targets.

**What the slowest calls wait for.** An episode has about 70 steps, and its few other calls set the p99. Measured at the start:

| | Median overhead, ms | Over 5 ms, for each 1,000 steps | What it goes through |
|---|---|---|---|
| A step by a hotline, mostly | 0.55 | 4 to 15 | Its rollout and its reward, on the same core |
| An episode's first step | 4.8 | 7 | A save, a hang-up, a new task and four hops |
| An offer | 4.8 | 7 | Two saves and four hops, and now and then the learner's update |
| A deposit | 4.4 | 6 | The same, and a blob |
| A batch | 6.9 | 10 | Logging 70 kept rewards, then sharing a simulator's core for 2 ms |

Every hop wakes a thread on a core that is busy. A worker waits 0.13 to 0.19 ms for it on average, and a node's loop 0.06.

**A successor is made ready for.** A trace of the node showed the next rollout waiting for the last call's save, which began only
when that call ended, and then for the actor to hang up. Both now begin when the successor is submitted. Releases no longer force a
save, trays are not read in turns that are only for a save, and a get of one ref makes no lists. The first step's median fell from
4.8 to 3.3 ms, on different hosts. The other three changes were not measured apart, and together are within the noise.

**Placement.** Each variant ran for 0.5 to 1.2 s at a time, three to seven times, in turn with the others inside one run on 32 cores.
Each row is one such run, and compares with the usual placement in it. These
experiments are not in the history.

| Variant | Utilisation, % | Task p99, ms | Actor call p99, ms | Step mean, ms |
|---|---|---|---|---|
| **The rollout waits on the core where its simulator last replied** | 84.0 → 85.4 | 5.4 → 4.9 | 6.3 → 5.2 | 0.73 → 0.60 |
| **A 20 ms slice for simulators, not 3** | 84.5 → 85.3 | 5.6 → 4.5 | 6.9 → 5.4 | 0.69 → 0.61 |
| **Both, and the simulator stays awake for 10 ms** | 83.3 → 84.3 | 5.3 → 5.4 | 6.5 → 6.0 | 0.78 → 0.69 |
| The same, on a busier host | 81.0 → 83.4 | 6.7 → 5.6 | 9.2 → 6.9 | 0.97 → 0.77 |
| The same, at 75% | 71.6 → 72.4 | 4.7 → 4.6 | 5.3 → 5.2 | 0.53 → 0.45 |
| The same at 90%, with the rewards' threads at `SCHED_BATCH` | 83.3 → 84.3 | 5.3 → 5.7 | 6.5 → 6.7 | 0.78 → 0.70 |
| Each simulator pinned | 82.1 → 82.1 | 6.3 → 6.1 | 7.6 → 8.1 | 0.87 → 0.88 |
| Pinned, with its rollout | 82.1 → 83.7 | 6.3 → 5.2 | 7.6 → 7.1 | 0.87 → 0.75 |
| The same, with rewards on the three spare cores | 80.3 → 81.8 | 7.2 → 13.7 | 10.9 → 12.0 | 1.04 → 0.91 |
| Nodes on the three spare cores | 82.9 → 83.1 | 5.9 → 6.8 | 7.2 → 8.9 | 0.81 → 0.79 |
| Simulators at nice 19 | 84.0 → 84.0 | 5.3 → 5.1 | 6.2 → 6.5 | 0.72 → 0.72 |
| Simulators at nice 0 | 82.0 → 80.4 | 6.0 → 9.9 | 8.9 → 11.4 | 0.89 → 1.03 |
| Simulators at `SCHED_IDLE` | 84.0 → 77.8 | 5.4 → 4.3 | 6.3 → 10.7 | 0.73 → 1.25 |
| The same, pinned, with their rollouts | 84.0 → 85.7 | 5.4 → 3.3 | 6.3 → 4.6 | 0.73 → 0.60 |
| The same, with rewards on the spare cores at `SCHED_BATCH` | 84.0 → 86.6 | 5.8 → 4.8 | 6.5 → 5.0 | 0.73 → 0.53 |
| A 20 ms slice, with nothing declared, at 75% | 58.1 → 58.0 | 8.4 → 8.3 | 6.2 → 7.4 | 2.05 → 2.06 |

**Chosen:** those in bold, with a slice of 10 ms, since 8 did as well as 20. They apply only while an actor's calls come by a hotline,
compute for a millisecond or more, and the machine has 0.85 runnable threads for each core. The last row is why: an actor that sleeps
between its steps is woken behind other long slices. The rollout is confined only while it sleeps, so no code of a user's ever runs
pinned. With 40 simulators on the 32 cores, an earlier form of this changed utilisation from 85.6 to 85.4%, and the p99 of calls from 21 to 23 ms.

As landed, in `e4d6acb6`, it took the whole job from 85.9 to 86.9% and the p99 of calls from 5.2 to 4.7 ms (medians of three runs in
turn: [the first comparison](first-comparison.md)). On a busy host the `simulators` load had a median of 78% with it and 83% for an earlier
commit, but those runs also lost more time to the host, so the cause is not known. Starting all four nodes in one session,
and so one scheduling group, gave 79 to 83% against 76 to 83% there, which shows nothing.

**`SCHED_IDLE` with pinning has the best tail**, and met both p99 targets in most runs on quiet hosts. It is left out. Without the
pin, the kernel takes a simulator's core for an idle one and stacks another on it. With it, any busy neighbour starves the actor: on
eight cores shared with compilers, unpinned, a step's mean overhead was 20 ms. Its threads and subprocesses would inherit both, and only a
privileged process can leave that policy again.

**Wrong guesses.** Pinning the simulators was to be the gain, and it is the rollout's place that counts. `SCHED_BATCH` was to spare a
switch between the rollout and the thread that it wakes, and did (1.9 to 1.7 a step), but rewards then waited for ticks.

**What is left is processor time.** A step costs about 0.9 ms beyond itself, of which its reward is 0.2: see
[the budget](cost-of-a-step.md). With no core ever idle that would just allow 90%, and 3 to 4% of the machine idles however threads were
placed. The profile is flat: no function of ours has 1% of the samples, but for the allocator with 2%.
