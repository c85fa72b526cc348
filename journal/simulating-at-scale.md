# Simulating 2,000 nodes

**Problem.** The fault simulator has one queue of events, a judge that remembers everything, and nodes that work in no
time. Full size is eight million calls a simulated second, and a node that costs nothing cannot be a bottleneck. So
`crates/scale` is a second world around the same `Node`. It shares the first one's queue and its source of chance.

**Threads.** Nothing reaches another machine sooner than the network's latency, so for that long each machine runs alone.
Arrivals are sorted by sender, and a test holds that one thread and four give the same report. A simulated second at full
size takes about 45 s on twelve cores. Each node is visited once in a window and finds its caches cold, so a short round
trip is slow to simulate.

**No judge.** An actor mixes each call into one word, and its rollout does the same sum. So each answer is checked where it
is read, and memory does not grow. Two planted bugs, forgetting a step's history and skipping a call after a restore, each
failed the first small disaster that they were tried on.

**What a node pays.** Its turn lasts as long as its inputs and outputs add up to, so a busy node batches, as a real one does.

| | µs | From |
|---|---|---|
| A wake-up | 40 | Fitted, as below. [Another measurement](cost-of-a-step.md) gave about 50 |
| A read or write of a session | 8 | Fitted |
| The first request of a write; any other input | 14; 3 | Fitted |
| A packet | 8 on loopback; 20 otherwise | Fitted, the second on separate machines |
| A sync | 200; 600 on a disk that four nodes share | Fitted. [A bare C program](log-writes-and-syncs.md) took 95 to 180 alone |
| A round trip; a link's mean pause | 1,000; 500 | Fitted to the bare round trips of separate machines |
| Python's part of a request | 40 | Fitted to the overhead of a kept child |
| Applying 1 KB of records | 15 | Measured: 15 to 20 in replays of 50 to 500 MB. It was a guess of 30 until `6715f9e` |
| Handling 1 KB; the link; the disk | 1; 10 Gbit; 500 MB/s | Assumed |

`python -m benchmarks.simulated.calibrate` gives four real nodes and four simulated ones the same steps. This run came after
the first fitting, on eight cores of a machine that was busy with other work. The simulated columns were run again at
`3a501cdc`:

| Actors on a node | Loop, % busy: measured | simulated | Messages a second | simulated | Steps | simulated |
|---|---|---|---|---|---|---|
| 2, declared | 5 | 4 | 658 | 637 | 314 | 323 |
| 8, declared | 12 | 8 | 975 | 850 | 1241 | 1291 |
| 20, declared | 20 | 16 | 1415 | 1150 | 3095 | 3228 |
| 2, undeclared | 25 | 24 | 5183 | 5524 | 252 | 264 |
| 8, undeclared | 35 | 51 | 9725 | 14108 | 684 | 1041 |
| 20, undeclared | 65 | 77 | 24164 | 25424 | 2302 | 2564 |

For each step, the model charges declared code a fifth to a third too little, and undeclared code within a tenth of what it
took.

**Separate machines disagreed with it**, and [the entry on the first runs at scale](first-scale-runs.md#the-model-against-real-machines) has the figures
before and after. Four things changed, in `2bc0f6d4` and `3a501cdc`.

- *Workers keep children*, by the engine's own nursery. Without that a declared producer cost its node fifty times too much.
  `--keep-none` gives the old load, which the tests of scaling still use, since a task that no node sees would prove nothing.
- *A packet costs the node 20 µs, not 40, and a sync 200 µs, not 600.* The 40 came from a C program, and charged a node 0.48
  of a core where it took 0.35. The 600 was of a shared disk. Four settings were tried against one run on 20 machines, whose
  median overhead was 1.95 ms: round trips of 1.1, 1.0, 0.8 and 1.0 ms with syncs of 250, 200, 200 and 100 µs gave 2.19,
  2.01, 1.81 and 1.89. The second was taken. The last is as near, but its sync is about the best that C did.
- *A link pauses*, about seventy times a second, for a time with a Pareto tail. That makes a bare round trip 1.0 ms at the
  median, 2.6 at p99 and 8.7 at p99.9. A delay drawn for each packet was weighed on paper: a connection keeps its order, so
  its tail would have grown with its traffic.
- *Rollouts can make rewards and batches* (`--rewards`), as the main job's do. A batch names every reward, so the node hears
  of them all in the end, a hundred in one write. That is why only the first request of a write pays for cold caches.

**Cores and links that fill** came after [the climb](first-climb.md), in `742d8c3`, since the model could show neither of its failures.

- *Cores.* Workers book their host's cores in turn, a millisecond at a time while none is idle. A node books its turns too, and the tunnel
  its packets (`--tunnel-us`), but they wait for nobody, as under their real priorities. Giving each piece of work the first free core would
  have put the node behind 10 ms steps.
- *Links.* A packet passes the queue of its host (`--link-mbit`, shared by `--nodes-each` nodes), those of both racks (`--rack-mbit`), and
  that of the other host. At first each lane for blobs was a TCP connection that filled those queues to `--queue-ms`. That went when the
  engine got its own flow control.
- *The rest of the main job* (`--learner`): a learner, a herald and sixteen replay shards for each fifty nodes, and weights twice a second.

With those it gave the collapse before anything was mended, and nothing was fitted to it. Each cell is episodes and then updates of the
weights. The real runs were in network namespaces on one machine, and had no tunnel. All are one run each.

| Hosts × nodes × simulators; seconds | Link, Mbit/s | *Measured*, at `17597a7` | Simulated, at `742d8c3` | Simulated, at about `ddce99c` |
|---|---|---|---|---|
| 4 × 1 × 20; 40 | No cap | 240; 52 | 198; 56 | 196; 54 |
| | 100 | 67; 3 | 96; 2 | 186; 28 |
| | 40 | 10; 1 | 29; 1 | 186; 15 |
| 8 × 2 × 8; 55 | No cap | | 1,204; 74 | 1,210; 75 |
| | 30, with 1.5 s of queue | 0; 0 | 1; 0 | 996; 6 |
| 16 × 8 × 20; 20 | No cap | | 3,627; 18 | 3,676; 18 |
| | 300 | Collapsed | 782; 0 | 3,412; 9 |
| | 1,200 for each rack of four | | 895; 1 | 3,518; 12 |

```sh
upwell-scale steady --nodes 128 --nodes-each 8 --actors 20 --cores 1 --copies 3 --rate 0 --rewards --learner --seconds 20 --link-mbit 300
```

The older runs also had `--queue-ms 50`. At 30 Mbit/s the view changed 21 times although nothing had failed, and now it does not change.

It gave only part of the tail under skew: a p99 of 112 ms on 20 nodes, where 131 was measured, but 140 on 100, where 2,200 was. It had the
connections right, at 99. What it lacks is [tasks whose runs are stretched by a full machine](standing-credit.md), and machines that are
slower than others. So it is still too hopeful about machines of two cores.

**Counts, or the host's clock?** Charging what the node's code really took would show scans that no count reflects. But
the run would differ each time, and the host's caches are colder than a real node's. Both are there. The figures use
counts, every report has the host's time beside them, and `--charge-host-time` makes it count. Small snapshots and
promotions, which a node does on its own thread, are charged only in that way.

**Wrong guesses.**
- The first workers declined [hotlines](hotlines.md). With them, messages between nodes rose from 1,160
  to 3,100 a second, since every sixteenth call of every actor forced a save. Those now share the lazy one.
- The first link sent blobs in one queue, and sent a blob again if it was asked for again. Restoring copies then seemed to
  move 50% too much. The real runtime has a lane for each peer and drops such repeats, so that storm was the model's own.
  A smaller one was [real](failures-of-scale.md).

**Left out.** The store never spills, no packet is lost, every machine is as fast as the next, and the dead stay dead. No driver follows the
rollouts. The tables above and in [the entry on the first runs at scale](first-scale-runs.md) were made before cores and links could fill.

## Running it

```sh
make scale              # up to 80 simulated nodes, and then `make endurance`
make scale SCALE=full   # 2,000 simulated nodes: some hours on eight cores, and about 40 GB
make endurance          # real nodes: old actors, long queues, spilling, and memory over time
```

The simulation runs the real node code against [a model](simulating-at-scale.md) of machines, network and Python. Its tails are shorter than real ones, so it says nothing about P5.

Neither has been repeated at full size on the present engine. The journal has the earlier results, for [2,000 simulated nodes](first-scale-runs.md) and for [an hour's run and actors with millions of calls](long-runs.md).
