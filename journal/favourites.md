# Who goes first on a crowded node

**The problem.** On 128 nodes the slowest offers went from 3.9 to 9 s when workers began to run ahead, and the learner made 19 updates where it had made 27 ([the tables](where-the-time-goes.md)).

**The cause is the kernel's fair share.** On eight nodes of one core, the learner's `/proc/PID/schedstat` showed it ready to run for 80% of the time, and running for 1%. It has about 30 ms of work in each update, and offers queue behind that.
Running ahead made it worse by keeping all twenty simulators ready. Rests were the wrong guess, and so was a call that waits for its arguments: that one stays in its caller's shard.

The same share explains two more tails. A new worker imports its program for 0.1 s, which took its first task 4 s. And a first image, of 0.15 s, stopped a simulator for 5 to 9 s with no fault.

**What was built.** While a node is [crowded](crowded-nodes.md), a few workers are ten steps less nice, and so outweigh nine others. They are chosen four times a second (`node/src/shard/execution/favourites.rs`).

| A worker goes first if | At most |
|---|---|
| Its actor is *popular*: six processes made its last sixteen calls | Two for each core. If there are more, none does, since they would only starve the tasks |
| It *straggles*: its task has run for 0.4 s and made nothing, or its actor has taken that long over a call, and three times as long as usual | The two for each core that began first, and none after 4 s, or beside a replay |

Like the favour for [replays](crowded-replays.md), this needs root or `CAP_SYS_NICE`.

Eight pinned nodes, one run of 45 s each, on a machine that others kept busy:

| | Before | Popular actors | And stragglers |
|---|---|---|---|
| The learner waits for a core, % of the time | 80 | 6 | |
| Its updates | 12 | About 37 | 42 |
| An offer at p99, ms | 4,330 | 727 | 335 |
| A reward at p99, ms | 6,317 | 5,773 | 1,487 |
| Longest stall, s | 11.6 | 9.0 | 6.7 |

What is left of an offer is mostly its caller's own wait for a core. The longest stalls that are left come when all twenty simulators take their first images together.

On a quiet machine with all of that, four such clusters side by side had offers of 1.9 to 2.8 s at p99, the start included, and 27 to 37 updates. [On 128 nodes](full-size-runs.md#the-answers) that p99 was 4.4 s.

**A mistake.** A straggler's favour lasted a second, through four choices. So in a recovery, when all are slow, six of them shared the core with the replays. It now lasts 0.35 s. The table is from before that, and from when only a new worker's first task counted.

**Weighed, and not built.** To make the crowd nicer needs no privilege, but cannot be undone, and a trial of it lost five points of useful work. A shorter time slice helps an actor to start, but not through 30 ms of work.
