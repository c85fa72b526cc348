# Getting the node a core while workers spin

A C program stood in for the node: it slept 300 µs and then worked for 60 µs (400 µs one time in ten), 2,000 times, on
two cores shared with three spinners. One run each, so the p99.9 is two samples. How late it woke, in µs:

| Spinners | Node | p99 | p99.9 |
|---|---|---|---|
| default | default | 7,643 | 8,719 |
| default | 100 µs slice | 3,946 | 5,298 |
| nice 10 | default | 49 | 8,903 |
| nice 10 | 500 µs slice | 43 | 8,077 |
| nice 10 | nice -10, 500 µs slice | 31 | 677 |
| nice 19 | 500 µs slice | 42 | 258 |
| `SCHED_IDLE` | default | 44 | 80 |
| default | `SCHED_FIFO` | 25 | 90 |

A short slice was expected to be enough, and was not: weight is what counts. Workers run at nice 10, which needs no
privilege. The node's loop, its log threads, its small-blob writer and the threads that move pieces of blobs ask for a 500 µs slice, and for
nice -10 where that is allowed.

Nice 19 and `SCHED_IDLE` have better tails, but let any other program on the machine starve the workers almost
entirely. `SCHED_FIFO` needs privilege, and lets a busy node starve everything else. They are the first things to try
if the tail of the real job proves too long. [Nice 19 and `SCHED_IDLE` were tried there.](sharing-a-core.md)

## A driver that computes

**Problem.** A script that trained with PyTorch nearly stopped while its embedded node's workers were busy, although they are
nice. The node had a session of its own, to be out of reach of Ctrl-C. Linux gives each session a scheduling group, shares the
cores equally between groups, and applies niceness only within one. So workers had half of every core, and each of PyTorch's
parallel operations waited for whichever of its threads had lost its turn.

Measured by `python -m benchmarks.busy_neighbours --seconds 2`, with the switches (`UPWELL_KNOBS`) of `1a5167f`. The driver made
about 550 updates a second alone. On 32 cores these are three runs each, in turn, on an otherwise idle virtual machine. On four
they are one run, on cores set aside on a busy one.

| Where workers are | Updates a second, 32 cores | Workers' share of the cores | Updates a second, 4 cores |
|---|---|---|---|
| In their node's session, as before | 3.9, 4.4, 2.9 | 51% | 5.5 |
| **With their node, in the driver's session** | 224, 164, 91 | 10% | 280 |
| In a session of their own, whose whole group is at nice 10 | 66, 7.0, 5.0 | 12% | 339 |

**Chosen:** an embedded node stays in its driver's session. It makes itself a process group and gives up the terminal, which is
all that it wanted a session for. It and its workers are still in one group, so its priority over them is what it was. Rates of
empty tasks changed by less than they vary: medians of 7,000 a second one at a time both ways, and 141,000 → 136,000 in a loop.

The third design was expected to win, since it would also serve a node that `upwell up` starts. It gave the driver its share,
but on 32 cores not its speed, for a reason that we have not found. And it makes workers give way to every other session: on a
machine full of compilers they had 3% of eight cores, where they had had 28%.

**Nodes that `upwell up` starts now do the same.** They had kept a session of their own, in order to outlive the terminal. But a process
group that has given up its terminal hears no hang-up either, and a test now closes the terminal under one. On eight cores of a busy machine, with
four nodes and `--address`, the driver made 2.6 to 7.3 updates a second before, in six runs. Afterwards it made 105 and 320 in two runs,
but 2.7 to 10.7 in five others, in which the workers still had 20 to 45% of the cores. Other programs may have been using those cores.

**What is left.** A driver in another session, such as a second terminal, still shares the cores equally with the workers.
[The guide](../docs/operating.md#on-one-machine) says what to do then.
