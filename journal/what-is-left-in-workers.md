# What the main job still costs its workers

**Problem.** Task workers take about 950 µs for a step and its reward, against a budget of 550, and the job keeps 65 to 69% useful, against 72. **Both are still missed.** One small cut was made.

All figures are of four simulators on two nodes, on a machine with a load of 30 to 100. They are processor time unless it is said, from timers that were wrapped around each function, and those add about 5 µs each. So only the proportions mean much.

## Where it goes

| A reward, median µs | |
|---|---|
| Its spin | 215 |
| From its result until the next order has been read | 125 |
| `Tasks.begin`; the quick check of inheritance; `Tasks.end` | 56; 56; 46 |
| The thorough check, for the one in eight that writes a sample. Over a third is the libraries' settings | 323 |
| The whole task, with its result's write | 593 |

A warm rollout takes 360 µs a step. By `perf`, no function of ours has over 2% of task workers' samples.

| A simulator stands still for | How often | ms by the clock |
|---|---|---|
| Its first snapshot, which compares 9,000 pages with a sibling's image | Once | 150 to 180 |
| A delta: 1,800 pages compared, 740 changed, 150 kB | Every 2 s | 19 |
| The question whether one is due | Three times between two | 0.8 |

So deltas take 1% of a simulator's time, and its first takes as much again of a run of 15 s. Of a delta's 19 ms, about 7 are the comparison, 7 are Python, and 2 are a wait for the log.
**The pace sees only half of that.** If a log is open, the comparison runs in a child with descriptors of its own, and a thread's clock does not count that.

## What was changed

A module's function that each worker makes remote for itself had another origin for each. So every worker unpickled every submitter's copy, and entered its program again. One that goes by name captures nothing, and now has one origin.

| A task whose submitter is new to the worker | Before | Now |
|---|---|---|
| Calls of the engine's functions (`tests/test_step_costs.py`) | 140 | 39 |
| Loading its code, median µs | 550 | 55 |

In a run of 10 s that is half of all rollouts, draws and batches, and 1% of rewards: about 16 µs a step. It was not timed on a quiet machine, and is too small to show in the job's figures.

## What failed, and wrong guesses

- **The wait for the log in a delta** came of `waitid`, which passes the output gate. Asked natively it waited for nothing, but the snapshot then waited 1.8 ms for its deferred appends, for 2.5. That was not kept. The node answers that question only once all that the worker knows is saved, and not just the appends.
- **The comparison's 11 ms** seemed to be a wait, since the thread's clock stood still. It was the child's work.
- **To skip the look at a call that has read only clocks** seemed to treat it as one with no inputs. But every call that lasts 0.2 ms is looked at. With each of its tests kept, some 10 µs were left to win.
- **A task's way in and out in Rust** was again not built. Its three parts come to about 145 µs, and each asks Python's own mechanisms, so a native way would repeat their tests. It is also off the simulator's path: other tasks delay a step by 60 µs in all.
- **A worker's first rollout** spends about 10 ms on what its function reaches. That is once for each worker, and mostly before the job is measured.
- **Fewer deltas** would gain up to 0.7 points, but a replay must stay well within the 3 s for which a death may stall a simulator.
