# The first runs at scale: 2,000 simulated nodes, and 80 real ones

The figures on this page are of commits up to `d39d859`. They were not taken again after the fixes that followed, which [cost some speed](cost-of-the-fixes.md)
and made images the default checkpoint. Declared code then had two fast paths that are gone: it [ran brief children itself](kept-children.md), and stepped an actor with no save.
So figures of its speed have been taken out, though the plots still have them. Where it is only the load under which something else is shown, the load would now be heavier for the nodes.

Three failures appear only in large clusters. Each is reproduced here by taking its defence away, and then shown gone.
A fourth, a full network, showed itself in [the climb](first-climb.md) to 1,968 real nodes, and a fifth, a jammed leader, in [the run at full size](full-size-runs.md).
Both have been mended since, but neither cure has been shown through deaths at that size.

## Simulated, at full size

**Every figure in this part is simulated**, unless it is marked as measured. The nodes are the real code. Their machines,
their network and their Python are a [model](simulating-at-scale.md). Full load is 2,000 nodes of 64 cores with
four copies, 40,000 actors whose steps take 2 to 10 ms, and 1.5 million tasks of 0.5 ms a second on top. Every answer is
checked, and none was wrong.

```sh
make scale              # up to 80 nodes, into build/scale
make scale SCALE=full   # some hours on eight cores, and about 40 GB, into journal/results/simulated
```

Both then go on to [the long runs](long-runs.md), on real nodes. [The results folder](results/simulated/README.md) has all the tables, and
each figure is one run. For any other shape, see `cargo run --release -p upwell-scale -- steady --help`.

### What 2,000 machines of 64 cores would do

This is full load, in which rollouts also make a reward for each step and a batch for each episode, at `3082ff72`. It
assumes a round trip of 1 ms (2.6 at p99), a sync of 0.2 ms, 20 µs of the node's thread for a packet, a 10 Gbit link and a
disk of 500 MB/s. The model then assumed that no thread waits for a core and that the network never fills, and it had no learner, weights or replay shards. [It now has all of those](simulating-at-scale.md), but this run has not been repeated. **So its
overheads are floors, and say nothing of the promised 5 ms.**

```sh
python -m benchmarks.simulated --size full --out journal/results/simulated --only 'forecast*'   # 35 minutes on twelve cores
```

| Simulated, with nothing declared | Even | Skewed |
|---|---|---|
| Steps a second, millions | 4.0 | 3.9 |
| Of the steps that no overhead would allow | 61% | 59% |
| Useful utilisation of all 64 cores, of which twenty actors can use a third | 20% | 20% |
| Tasks a second, millions, with the rewards | 5.6 | 5.5 |
| Step overhead p50, p99, ms | 3.7, 7.8 | 3.8, 8.8 |
| Task overhead p50, p99, ms | 3.7, 8.6 | 4.0, 9.5 |
| Node's thread, busy: median, most | **99%, 99%** | **98%, 100%** |

- **The limit is each node's one thread**, and after that the save that every step waits for. The
  tasks keep their timetable, and the actors pay. Nearly half of the thread goes on 22,000 packets a second, for which a
  tunnel would take 1.3 cores more. It is the same at any size: 20 nodes make 61% of their steps too. They make 52% if a
  packet costs 40 µs, 75% with loopback's packets and a round trip of 0.2 ms, and 78% if the node costs nothing (`steady
  --rewards --undeclared --seconds 2.5`, with those costs as options). Other threads have since [taken its sockets](first-comparison.md#what-holds-it-back).
- **Fifty machines that die at random cost the job 0.21 s of work.** Every actor is back within 2.8 s, the worst
  second after detection has 93% of the old rate, and all copies are restored in 6.5 s. The model's switch was never full, so it could not show living nodes being taken for
  dead on a saturated network.

### The model against real machines

The model was corrected to match one of the runs on 20 machines of four cores [below](#measured-on-20-and-80-machines). Here
it is against those on 80.

| | *Measured*, at `761937d` | Before, at `a1e37fba` | After, at `3082ff72` |
|---|---|---|---|
| The rate, nothing declared: p50, p99, p99.9 | 2.1, 19, 262 | 2.9, 3.4 | 2.0, 4.4, 9.0 |
| The median node's cores | 0.59, or 0.35 before it spun | 0.48 | 0.40 |
| Skewed: p50, p99 | 4.1, 578 | 3.0, 5.9 | 2.1, 5.2 |
| The main job, nothing declared: utilisation; an actor call's p50, p99 | 46%; 3.5, 13 | 51%; 2.9, 3.6 | 58%; 1.9, 4.5 |

```sh
upwell-scale steady --nodes 80 --cores 4 --copies 3 --actors 0 --undeclared [--skewed]    # before: --round-trip-us 1200
upwell-scale steady --nodes 80 --cores 4 --copies 3 --actors 3 --rate 0 --rewards --undeclared    # before: no rewards
```

Where cores are to spare, the medians and a node's costs now agree. The tails are still too short: the run that it was
fitted to had a p99 of 4.2 ms, and this one 19. Where cores are short, as in the main job and on hot machines, the model is
too hopeful, and more so than before: by 12 points of utilisation, and by as much as 110 times
at p99. We take that to be threads waiting for cores, but have not shown it. Twenty actors leave two thirds of 64 cores
free, so the forecast should suffer less. No cluster of such machines has been measured.

**The sections that follow are older.** [The journal](failures-of-scale.md) says what was taken away in each.
They are of commit `6715f9e`, except the deaths of fifty machines: `4c3e0e4` for those chosen by role, and `bbe4d21` for the
others. The model then had a round trip of 2 ms with no tail, a sync of 0.6 ms and 40 µs for a packet. The load is declared
and has no rewards, and every task reaches its node.

### Nothing sees every task

![What a node pays](results/simulated/nodes.svg)

| | Target | At 2,000 nodes | Undefended |
|---|---|---|---|
| Growth from 20 nodes in the median node's CPU, messages, bytes; heap | 50% | under 1%; 13% | |
| Busiest node over the median: CPU, messages, heap | 2 | 1.1, 1.3, 1.2 | Its thread is saturated |
| Most peers that a node talks to | bounded | 23, as among 200 | 1,999 |
| Tasks done a second | 1.5 million | 1.5 million | 59 |
| Skewed: busiest shard's submissions, in even shares | 10 | 1.8 (of the tasks alone, 5) | |
| Skewed: most tasks that one global scheduler places | 2% | 0.45% | |
| Coordinator's messages, from no tasks to 3,000 a second a node | the same | the same (200 nodes) | |
| One death: coordinator's messages for each node; at the busiest | not the square | 4; 77 | 4; 4,053 |
| 10 MB of weights leave a node, beyond its three copies | 5 times | 2 times, in 0.6 s | 1,995 times, in 16 s |
| A name that all look up: messages at the busiest node | | 75, as among 200 | |
| One driver starts 40,000 actors | 60 s | 14 s | |

![What everyone wants at once](results/simulated/hot.svg)

### Fifty machines die together

Each victim had 20 actors, 1 GB of stored values and eight chains 5,000 deep. Half of the chains are then read.

![The disaster](results/simulated/disaster.svg)

| | Target | At random | One rack | With the leader, a voter and ten schedulers | Undefended |
|---|---|---|---|---|---|
| Work lost, s | 5 | 0.07 | 0.07 | 0.08 | 0.07 |
| Longest that an actor stood still, s | 10 | 4.1 | 4.2 | 4.4 | 4.6 |
| Worst second after detection, of the old rate | 80% | 97% | 97% | 97% | 97% |
| All 200 chains are back after, s | | 2.2 | 2.3 | 2.5 | none in 7 s |
| Links recomputed; twice; needlessly | each once | 4,218; 0; 0 | 4,527; 0; 0 | 4,131; 0; 0 | |
| Most moves of a task | 2 | 2 | 2 | 2 | 2 |
| All copies are restored after, s | | 6.5 | 6.5 | 6.8 | 5.8 |
| Meanwhile a 10 MB `put` has a p99 of, ms (82 before) | | 143 | 146 | 152 | 2,056 |

Recovery does not follow depth: on 40 idle nodes a chain of 50, 500 or 5,000 is back in 1.5 to 1.6 s, detection included.
Undefended it takes 2.0, 5.5 and 42 s.

### Old actors

![Old actors](results/simulated/old-actors.svg)

An actor with ten thousand to ten million calls behind it answers 1.5 to 2.1 s after its machine dies. Its checkpoints are pickles. It replays at most
20,000 calls, and how many is a matter of when its last checkpoint fell. Without checkpoints ten million take 343 s.
A hundred on one machine, with three million calls each, are back in 3.9 s at `f8d7a64`. [long-runs.md](long-runs.md) has that command, and the
same for real processes.

### What is missed

- **With nothing declared, a node's one thread is the limit**, at any size of cluster, as [above](#what-2000-machines-of-64-cores-would-do).
- **A driver that sends a task to every node is hot for a moment**, and the code of that task leaves it six times, three of them to its
  copies. A ref that every node reads by its ID no longer makes its owner hot: [104 messages at 2,000 nodes](popular-things.md),
  where it was 4,027.
- **Under skew a hot node costs 2.5 times the median one.** It makes nine times the tasks. It now passes them to
  [a few helpers](standing-credit.md), but a hot machine with no CPU to spare still falls seconds behind.
- Until the dead are detected, the nodes that kept their copies on them cannot save. The rate is 90% until then.

## Measured, on 20 and 80 machines

**Every figure in this part is measured**, on commit `761937d`, one run each. Each node had a virtual machine of four cores.
Their traffic went through tunnels that use those cores, and their processors may differ twofold. Every answer was right.
[The load's README](../benchmarks/fleet/README.md) has the commands, and `journal/results/eighty-machines` the summaries.
[The journal](crowds.md) has 200 real nodes on one machine, from `python -m benchmarks.crowd`.

### Nothing sees every task

Each node makes 750 tasks of 0.5 ms a second on average, for 10 s, and every run kept that rate. Pairs are the median node and the
busiest. The summaries count each packet three times, and the table does not.

| | Machines | Overhead p50, p99, p99.9, ms | Bare round trip p50, p99 | Node's cores | Memory, MB | Packets sent a second | Connections |
|---|---|---|---|---|---|---|---|
| Nothing declared | 20 | 2.0, 4.2, 6.6 | 1.1, 2.0 | 0.60, 0.68 | 21, 25 | 3,800, 4,600 | 22, 26 |
| | 80 | 2.1, **19**, 262 | 1.2, 3.4 | 0.59, 0.72 | 22, 30 | 3,800, 4,700 | 29, 47 |
| The same, skewed | 80 | 4.1, **578**, 931 | 1.1, 2.1 | 0.59, 0.70 | 28, 46 | 3,700, **12,000** | 31, 80 |

- A node's costs do not grow with the cluster. Under even load the busiest is within twice the median.
- Under skew the busiest nodes cost far more than twice the median. A hot machine makes 3,750 tasks a second, and with
  nothing declared it is 90% busy, which is the long tail. An earlier build (`27e0dea`) had p99s of 7 and 194 ms where
  this table has 19 and 578; one run each cannot tell a regression from a noisy machine.
- The main job, with simulators on three quarters of the cores, keeps 46% of them useful on 20 machines and on 80 with
  nothing declared, and has p99s of 13 to 16 ms.
- Under the main job connections do grow with the cluster at these sizes, to 115 at the median and 229 at most on that
  earlier build. Its replay shards and its learner are called from every node, and a connection lasts ten idle seconds.
  [Since then](popular-things.md) the simulated median is 33 at 200 nodes and 34 at 2,000, and only the nodes of the driver and the learner have hundreds.

### Machines die together

Two of 80 is the same share as fifty of 2,000. The load is the declared main job on half of the cores, with the declared rate
on top. Each victim has a chain 5,000 deep and 800 results of 50 ms, half of which are then read. The four runs follow
one another on one cluster, whose dead stay dead.

![The rate of new work](results/eighty-machines/new-work.svg)

| | Target | The leader, a voter and two schedulers, of 80 | One rack: two of 76 | One of 74 | Two of 73, at random |
|---|---|---|---|---|---|
| How they die | | Cut off, then lose power | The same | Loses power | The same |
| The main job's work lost, s | 5 | 0.41 | 0.14 | 0.01 | 0.13 |
| Longest that a simulator stood still, s | 10 | 2.7 | 2.1 | 1.2 | 2.0 |
| Its worst second, from the fault on | 80% | 83% | 94% | 98% | 94% |
| The rate's worst second, from detection on | 80% | 99.9% | 84% | 99.6% | 99% |
| Chains are back this long after detection, s | | 1.6 | 0.9 | 0.5 | 0.2 |
| Most links of a chain recomputed | | 59 | 47 | 42 | 8 |
| Values recomputed; twice; needlessly | each once | 1,741; 0; 0 | 852; 0; 0 | 442; 0; 0 | 809; 0; 0 |

Moves of a task were not counted here. A third is possible, once a queue has stalled for a second beside an idle core. Without
its defences, on ten machines, new work fell to 1% of its rate and a chain took 22 s: see
[the journal](recovery-lane.md).
