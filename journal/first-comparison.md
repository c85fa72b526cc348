# The first comparison with Ray

On eight machines, at `ea776e26`, ordinary code kept 47% of the cores useful in [the main job](../benchmarks/training/README.md), where Ray kept 37%.
With [the switch that runs ahead of the log](../docs/guarantees.md#running-ahead-of-the-log), which weakens the promises, it kept 65% of a possible 78%, at `7d7b112`.
Many bugs have been fixed since, at some cost in speed: [the later figures](cost-of-the-fixes.md) are of one machine. Figures that rested on fast paths
which could not be made right, and are gone, have been taken out. Those were all of declared code's, and the later ones of the main job running ahead.

**The promise of a p99 overhead under 5 ms at full load is not met,** in any mode. **By default Ray is several times faster** for a driver that
submits in a plain loop, and for chains of large values: each `remote()` waits for three disks, and Ray keeps no copies.

Every figure is *measured*, of commit `ea776e26` unless it says otherwise, and Ray is 2.61. Replication, checkpoints and TLS were on, and every
answer was checked. A cell is the median of three runs, with the worst in brackets. A *target* is a figure that we set ourselves, and no
promise, but for the 5 ms. A figure in bold misses its target.

All machines were virtual, and their hosts had other tenants. *Stolen* is the share of the time that those took (`steal` in `/proc/stat`).
Even 1% shows in a p99. No run is left out. Compare only figures that were taken in turn.

## On eight machines of eight cores

Each had one node. Their traffic passed through a tunnel, which takes some of their cores and carries about 150 MB/s to a peer.
This command, which is now [a step of `benchmarks.full_size`](../benchmarks/full_size/README.md#the-comparison), ran on all of them:

```sh
python -m benchmarks.machines --hosts a,b,c,d,e,f,g,h --seconds 8 --shapes
```

### The main job

Simulators were on three quarters of the cores. The *bare round trip* is a TCP echo between the same machines, timed during each run.

| | Utilisation | Target | Task p99, ms | Actor call p99 | Bare round trip: p50 | p99 | Packets a second, each | Stolen |
|---|---|---|---|---|---|---|---|---|
| Ordinary code | 46.7% (44.7) | 38% | 9.6 (9.6) | **13.0** (13.0) | 1.1 | 6.0 (6.0) | 7,500 | 0.7% (2.3) |
| With `memory` durability | 49.2% (44.9) | 47% | 8.6 (11.3) | 11.4 (14.9) | 1.1 | 5.1 (6.8) | 7,900 | 1.0% (3.7) |
| Running ahead, at `7d7b112` | **64.8%** (62.8) | 68% | 6.0 (7.1) | **13.0** (17.0) | | | | 1 to 4% |
| Ray | 36.7% (33.1) | | 209 (538) | 30 (40) | 1.3 | 6.1 (7.1) | 1,900 | 0.3% (1.7) |

Ordinary code's p99s should be under twice the bare round trip's. That of tasks was, in every run, and that of actor calls was 2.2 to 2.4 times
it. Running ahead, the p99 of actor calls should be within 2 ms of the bare one, which made 7.9 ms in [those runs](running-ahead.md). They were
not taken in turn with the others. The targets were set on machines with a round trip of 2.8 ms, where ordinary code and Ray both kept about 30%. So
**much of the distance from those figures is the quicker network's.**

### Other shapes

Tasks or calls a second, in one run of a second each. Ray's column was taken ten minutes before the others, on the same machines. A figure in
italics is behind Ray's. Every task was logged.

| Programs written as for Ray | Ray | Default | `memory` | Running ahead |
|---|---|---|---|---|
| `one_at_a_time` | 478 | 490 | *261* | 514 |
| `plain_loop` | 4,320 | *559* | *680* | 53,900 |
| `stepped_actors`: a driver steps 32, and reads each reply | 3,940 | *618* | *712* | 4,460 |
| `returned_refs`: parents return their children's | 2,400 | 4,720 | 4,880 | 3,980 |
| `chain_100kB` | 1,950 | *527* | *615* | 8,070 |
| `chain_1MB` | 761 | *175* | *184* | 1,570 |
| `hot_buffer`: sharded, with Zipf-hot keys | 6,400 | *4,380* | *3,110* | *4,590* |
| `fibonacci`: lopsided recursion | 664 | 3,620 | 3,180 | 22,000 |
| `comb`: recursion 100 deep | 280 | 553 | 468 | 5,210 |
| `nested`: tasks make tasks | 29,800 | *14,000* | *11,900* | 715,000 |

| With the driver's submissions in `batch()` | Ray | Default | `memory` | Running ahead |
|---|---|---|---|---|
| `one_driver`: 50,000 at once | 5,230 | 138,000 | 149,000 | 109,000 |
| `wait` for one of 5,000, until none is left | 1,930 | 38,900 | 36,600 | 32,300 |
| `stages`: each takes the last one's pending refs | 5,900 | 144,000 | 128,000 | 88,500 |
| `chain` of small values | 615 | 651 | 699 | 29,900 |
| `hot_actor`: 64 callers | 2,940 | 17,200 | 18,700 | 47,800 |
| `short_and_long` tasks of one function | 2,340 | 7,140 | 5,860 | 6,350 |
| Arguments of 100 B | 2,660 | 111,000 | 100,000 | 71,000 |
| 10 kB | 3,030 | 11,200 | 13,600 | 11,600 |
| 100 kB | 3,260 | *1,610* | *2,190* | 10,200 |
| 1 MB | 722 | *161* | *259* | 4,310 |
| 10 MB | 248 | *16* | *11* | 398 |
| Geometric mean of all 21, over Ray's | 1 | 1.45 | 1.41 | 6.4 |

Running ahead should be twice Ray in that mean, which it is, and ahead in every row, which it is not in **`hot_buffer`**. The default should be
ahead wherever no one caller's own waits bind it, and **`hot_buffer`, `nested` and the large arguments** are behind.

### Later, on busier hosts

Since `14b3603b` the large arguments of a batch's brief tasks are mostly not copied. On the same machines the default then made 10,800, 2,940 and
*102* tasks a second with arguments of 100 kB, 1 MB and 10 MB. But by then 5 to 9% of the time was being stolen, and the bare round trip's p99 was
8 to 12 ms. In two runs each, the ordinary main job kept **35.2% and 34.2%**, with p99s of 19 and 28 to 29 ms, and with `memory` **41.6% and 38.7%**.
That was the hosts' doing: in turn, as the stolen share fell from 4.7 to 2.1%, `ea776e26` kept 40.4 and 42.8%, and `14b3603b` 41.9 and 44.1%.

## On one machine of 32 cores

### The main job

Four nodes shared the one disk. Simulators on 75% of the cores can make 78% of them useful at most, and on 90% they can make 94%.

```sh
make bench BENCH_SECONDS=5
```

| | Utilisation | Target | Task p99, ms | Actor call p99 | Stolen | The quietest run |
|---|---|---|---|---|---|---|
| Ordinary code, on 75% | **56.4%** (52.1) | 65% | **7.3** (8.2) | **8.4** (8.7) | 1.2% (2.2) | 59.3%; 6.9, 7.5 |
| With `memory` durability | **60.6%** (58.1) | 69% | **7.3** (9.7) | **9.5** (10.8) | 1.0% (2.6) | 61.6%; 7.3, 7.8 |
| With no disk, as a bound | 57.7% (56.7) | | 6.0 (6.0) | 8.9 (9.0) | 1.5% (3.4) | 61.3%; 5.5, 6.7 |
| Running ahead, on 90%, at `7d7b112` | **69.7%** (67.3) | 85% | **6.8** (7.3) | **13.8** (13.9) | up to 2.5% | |
| Ray, on 75% | 27.0% (24.8) | | 1,770 (4,470) | 33 (35) | 3.9% (8.1) | 30.1%; 417, 32 |

The promise for each p99 is 5 ms. Ray's runs lost the most time to the host, so the last column is the fairer one.

![Utilisation and p99 overheads of the main job on Ray and on Upwell](results/versus/comparison.svg)

With real MuJoCo simulators that cannot be pickled (`--mujoco`), nothing declared, one run on eight cores, at about `7ef8bbb3`, kept 51.1% where this job kept 58.4%. A node's
death stalled a simulator for 2.5 s. [The journal](snapshots.md) has the rest.

[The audits](audits.md) and [the entry on the first runs at scale](first-scale-runs.md) have deaths on separate machines.

### Other shapes

One run of half a second each, with under 1% stolen and every task logged. An embedded node keeps no copies.

```sh
python -m benchmarks.shapes --seconds 0.5 [--nodes 4] [--durability memory] [--run-ahead]
.venv-ray/bin/python -m benchmarks.shapes --seconds 0.5 [--nodes 4] --engine ray   # after make bench
```

| Per second | Embedded | Ray | Four nodes | `memory` | Running ahead | Ray |
|---|---|---|---|---|---|---|
| `one_at_a_time` | 16,200 | 337 | 2,260 | 1,470 | 2,400 | 319 |
| `plain_loop` | 94,600 | 4,390 | 2,820 | 10,200 | 82,200 | 920 |
| `stages` | 109,000 | 5,700 | 94,100 | 116,000 | 101,000 | 5,590 |
| `chain` | 26,800 | 422 | 2,100 | 9,420 | 27,900 | 431 |
| `fibonacci` | 25,200 | 1,150 | 6,820 | 10,600 | 22,700 | 621 |
| `hot_actor` | 32,000 | 5,730 | 16,600 | 18,100 | 33,800 | 5,880 |
| `arguments_1MB` | 2,260 | 794 | *408* | *475* | 2,200 | 771 |
| `nested` | 156,000 | 9,970 | 18,100 | 31,400 | 340,000 | 12,300 |

Ray's 920 is probably of workers that were still starting. In longer runs it has made 4,560, and so wins that row by default.

## What holds it back

- **Ordinary code waits for a save at each `remote()`, and for another before it reads a result.** On the eight machines a reward, which is
  little more than one save, took 2.7 ms at the median. That is the slower of two round trips and a sync. It also bounds any one caller's loop.
- **A few calls set each p99.** One actor call in forty crosses nodes, which takes [two round trips](round-trips.md) and 5 to 11 ms
  on the eight machines, in every mode (`python -m benchmarks.round_trips` counts them). One task in seventy returns 100 kB, which must be copied.
- **On one machine, threads wait for cores.** The shared disk costs a few points, but the p99 is missed with no disk at all. On a machine this
  full Linux wakes threads behind each other while five cores idle. [Placing them ourselves](placing-wake-ups.md) was built, and fell short.
- **A large value goes to two other machines,** where Ray leaves it in one's memory. From 1 MB up the link is the limit, or on one machine the disk.
  In a driver's `batch()` an argument [need not be copied](attachments.md#large-arguments), if its task is brief and ends first.
- **A node's one thread spends [7 to 10 µs on a task](cost-of-a-task.md)**, as of about `f6da9555`. On large machines
  [other threads take its sockets](io-threads.md). *Simulated* on 64 cores at about `beaf9186`, ordinary code then makes **86%** of its steps with that thread
  **73%** busy. It made 61% before, and the targets are 90% and 60%.

## Tune, RLlib and Train

Seconds for a whole program with Ray 2.61's libraries, from `make bench-libraries` at about `a3a8e000`. Each figure is one measured run, on four cores of a
machine whose other cores were busy. Both engines had a driver's node and three more on that machine, and Upwell kept its copies
in memory. Most of the time goes to imports and to PyTorch, so expect the same speed as Ray, or a little better.

| Program | Upwell | Ray | Upwell, losing a node | Ray, losing a node |
|---|---|---|---|---|
| Tune with ASHA, 8 trials | 6.3 | 8.0 | 8.4 | 13.0 |
| Tune with population-based training, 4 trials | 9.5 | 15.2 | 10.5 | 14.7 |
| PPO on CartPole, 3 env runners, 20 iterations | 25.8 | 26.6 | 23.8 | 38.1 |
| PPO under Tune, 2 trials | 15.2 | 19.6 | 26.3 | 30.0 |
| `TorchTrainer`, 2 workers | 32.6 | 33.0 | 37.4 | 43.2 |

With a seed, PPO's twenty mean returns are exactly Ray's. With a node lost half way they are the same until then, and afterwards depend on
when the runner is back: that run ended at a return of 277 on Upwell, and 500 on Ray.

## Gymnasium's vector environments

Steps a second, with 64 environments, as the median of three rounds and the worst, at `a77f640` on a quiet
machine with 32 cores (`python -m benchmarks.vector_env --seconds 0.7`):

| | CartPole | HalfCheetah | Humanoid |
|---|---|---|---|
| `SyncVectorEnv` | 89,100 (84,600) | 15,200 (13,500) | 3,000 (2,740) |
| `AsyncVectorEnv` | 20,400 (19,100) | 14,400 (14,100) | 9,230 (9,040) |
| `ActorVectorEnv`, one node | 31,500 (30,200) | 13,200 (13,000) | 6,320 (5,650) |
| `ActorVectorEnv`, three copies in memory | 24,400 (20,800) | 11,500 (10,400) | 5,780 (5,420) |

Only Humanoid's steps are long enough for a parallel version to beat the serial one, and there `AsyncVectorEnv` is the fastest.
It runs a process for each environment and may use every core, while Upwell's nodes were given eight CPUs.
