# The main job's slowest tasks and calls

**Problem.** The main job's p99s were 7 to 10 ms, and the target is 5. **Both are still missed, and so is 72%.**

All figures are of four nodes on a virtual machine of 32 cores, with seed 1 and **a build that is not guided,** which [has cost](guided-build.md) about three points. Every answer was right.

## What the slowest are

For each 1,000 steps, so many took over 5 ms, in the quietest run. A p99 of 5 ms allows about ten of each sort.

| Calls | Median, ms | Over 5 ms | Tasks | Median, ms | Over 5 ms |
|---|---|---|---|---|---|
| Steps | 0.74 | 13.5 | Rewards | 1.31 | 25.1 |
| An episode's first | 3.11 | 2.1 | Batches | 5.34 | 8.0 |
| Offers | 5.52 | 8.0 | Draws | 2.56 | 2.3 |
| Deposits | 5.80 | 8.1 | | | |

One call in eight notes when it began. On a busy host, a slow reward had spent 4.4 to 5.0 ms before it began, and 3.2 to 3.7 after its work. None of 863 slow ones had run on another node.

## The decision: two more slots for brief tasks

Six simulators leave a node two slots for 850 rewards a second. By those figures a reward holds one for several times its 0.2 ms, while it and its node are woken, and a batch for about 5 ms.

So where actors hold most of a node's CPUs, a short queue of brief tasks has one more slot for each three of those, and two at most (`scheduler/src/local/order.rs`).
A backlog gets none, since more slots on the same cores would not shorten it. A queue is judged by its mean, so a long task among brief ones can take such a slot too.

By itself, in three runs of 10 s in turn:

| | Useful, % | p99 of tasks, ms | Of rewards alone | p99 of calls, ms |
|---|---|---|---|---|
| `bd7a83f0` | 62.3; 66.0; 67.1 | 13.2; 9.7; 8.9 | 12.3; 8.7; 8.0 | 13.7; 9.3; 8.4 |
| **`2e28a96b`** | 65.1; 66.3; 66.9 | **6.5; 6.1; 5.9** | 5.1; 4.9; 4.8 | 9.5; 8.7; 8.2 |

The host was busy in the first run. Other workloads were not timed.

## What the other ways to wait less still gain

In the same runs, on `2e28a96b`. For `batch()`, a copy of the job had one around each step and its reward.

| | Useful, % | p99 of tasks, ms | p99 of calls, ms | A step's median; an offer's, ms |
|---|---|---|---|---|
| Nothing | 65.1; 66.3; 66.9 | 6.5; 6.1; 5.9 | 9.5; 8.7; 8.2 | 0.65; 6.1 |
| `memory` durability | 64.4; 66.3; 66.9 | 6.7; 6.2; 6.2 | 10.4; 8.5; 8.5 | 0.64; 6.1 |
| `batch()` in the rollout | 65.6; 65.8; 66.2 | 6.3; 6.5; 6.5 | 8.8; 9.1; 8.9 | 0.69; 6.0 |
| `deterministic=True` | **52.3; 53.3; 55.0** | 5.5; 5.7; 5.4 | 11.5; 11.6; 9.7 | 2.24; 4.1 |

Neither of the first two gains the job anything, and **`deterministic=True` now costs it 13 points.** Such code does not [run ahead](workers-run-ahead.md), and so is not [handed results](handing-results-over.md) either. Which of its waits costs most was not traced.
Nothing was deleted. A driver still waits for saves, so the first two may serve it, and the last spares large results their copies. None of that was measured here.

## What gained nothing

Variants took turns every half second, in three runs of about 23 s. Each cell has the p99 of tasks and of calls, in ms. [The script](patches/the-slowest-calls.diff) applies to `03dee403`.

| The host: busy, then nearly quiet | | | | Useful, % |
|---|---|---|---|---|
| As it was | 10.9, 12.2 | 7.3, 8.2 | 8.4, 8.4 | 62.6 to 65.4 |
| Other actors have a task's time slice | 13.6, 12.3 | 8.2, 9.4 | 10.0, 8.8 | 62.5 to 65.6 |
| That, and [tasks keep off the simulators' cores](patches/tasks-keep-off-claimed-cores.diff) | 10.5, 12.6 | 8.6, 9.0 | 8.9, 10.3 | 61.9 to 64.8 |
| That, and so do those actors and workers' other threads | 11.1, 12.2 | 9.6, 10.0 | 8.2, 8.1 | 62.2 to 65.8 |
| The first, and simulators have slices of 20 ms | 10.2, 12.7 | 8.6, 10.0 | 11.8, 11.3 | 61.6 to 65.1 |
| The first, and simulators at `SCHED_IDLE` | 5.6, 20.6 | 5.2, 20.3 | 5.1, 19.1 | 55.4 to 57.8 |

| Its cores waited for the host for 100 s a run | | | |
|---|---|---|---|
| As it was | 18.2, 21.5 | 21.4, 24.9 | 17.3, 22.8 |
| **Two more slots** | **12.1**, 25.0 | **13.1**, 25.3 | **12.1**, 23.2 |
| Brief tasks stay for 20 ms before they spill | 15.3, 18.6 | 20.0, 24.5 | 19.8, 23.4 |
| Loops never spin | 21.6, 28.5 | 23.9, 24.7 | 18.9, 22.5 |

**Wrong guesses.** The tail was to be tasks that wait for a tick behind a simulator, or rewards that spill. To keep tasks off those cores changed nothing, and hardly any reward spills.

## What is left

- **Batches** are 1.3% of tasks, and their median is 5.4 ms. So they now set the tasks' p99.
- **Offers and deposits** take 6 ms, and the calls' p99 cannot fall under 5 until most take less. A small write took 0.09 ms at the device, and its flush 0.06. So nearly all of a save is turns of the loops and wake-ups.
  `memory` durability cannot bound the disk's part, since messages between shards wait for the disks there too.
- **Plain steps** alone exceed the allowance. Their slow ones were not traced on a quiet host.
- Nothing was done about the loops' processor time.
