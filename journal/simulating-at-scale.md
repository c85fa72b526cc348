# Simulating 2,000 nodes

**Problem.** The fault simulator has one queue of events, a judge that remembers everything, and nodes that work in no
time. Full size is eight million calls a simulated second, and a node that costs nothing cannot be a bottleneck. So
`crates/scale` is a second world around the same `Node`. It shares the first one's queue and its source of chance.

**Threads.** Nothing reaches another machine sooner than the network's latency, so for that long each machine runs alone.
Arrivals are sorted by sender, and a test holds that one thread and four give the same report. A simulated second at full
size takes 25 to 40 s on eight cores. Each node is visited once in a window and finds its caches cold, so a short round
trip is slow to simulate. The default, 2 ms, is about what a save took between virtual machines.

**No judge.** An actor mixes each call into one word, and its rollout does the same sum. So each answer is checked where it
is read, and memory does not grow. Two planted bugs, forgetting a step's history and skipping a call after a restore, each
failed the first small disaster that they were tried on.

**What a node pays.** Its turn lasts as long as its inputs and outputs add up to, so a busy node batches, as a real one does.

| | µs | From |
|---|---|---|
| A wake-up | 40 | Fitted, as below. [Another measurement](cost-of-a-step.md) gave about 50 |
| A read or write of a session | 8 | Fitted |
| A request; a message | 14; 3 | Fitted |
| A packet | 8 on loopback; 40 otherwise | Fitted; measured between virtual machines with a bare C program |
| A sync | 600 | Fitted to the number of messages |
| Applying 1 KB of records | 15 | Measured: 15 to 20 in replays of 50 to 500 MB. It was a guess of 30 until `6715f9e` |
| Handling 1 KB; Python's part of a request; the link; the disk | 1; 20; 10 Gbit; 500 MB/s | Assumed |

`python -m benchmarks.simulated.calibrate` gives four real nodes and four simulated ones the same steps. This run came after
the fitting, on eight cores of a machine that was busy with other work:

| Actors on a node | Loop, % busy: measured | simulated | Messages a second | simulated | Steps | simulated |
|---|---|---|---|---|---|---|
| 2, declared | 5 | 4 | 658 | 645 | 314 | 325 |
| 8, declared | 12 | 8 | 975 | 835 | 1241 | 1302 |
| 20, declared | 20 | 16 | 1415 | 1069 | 3095 | 3257 |
| 2, undeclared | 25 | 24 | 5183 | 5510 | 252 | 266 |
| 8, undeclared | 35 | 51 | 9725 | 14168 | 684 | 1049 |
| 20, undeclared | 65 | 78 | 24164 | 25553 | 2302 | 2580 |

For each step, the model charges declared code a fifth to a third too little, and undeclared code within a tenth of what it took.

**Counts, or the host's clock?** Charging what the node's code really took would show scans that no count reflects. But
the run would differ each time, and the host's caches are colder than a real node's. Both are there. The figures use
counts, every report has the host's time beside them, and `--charge-host-time` makes it count. Small snapshots and
promotions, which a node does on its own thread, are charged only in that way.

**Wrong guesses.**
- The first workers declined [hotlines](../crates/protocol/src/hotline.rs). With them, messages between nodes rose from 1,160
  to 3,100 a second, since every sixteenth call of every actor forced a save. Those now share the lazy one.
- The first link sent blobs in one queue, and sent a blob again if it was asked for again. Restoring copies then seemed to
  move 50% too much. The real runtime has a lane for each peer and drops such repeats, so that storm was the model's own.
  A smaller one was [real](failures-of-scale.md).

**Left out.** Workers never wait for a core that the scheduler has given them, the store never spills, the switch is never
full, and the dead stay dead. Declared tasks do not [keep their children](kept-children.md), so every task costs its node
in full. Rollouts only step: they make no rewards and call no learner.
