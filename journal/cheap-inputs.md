# Making inputs cheap to record

## The problem

The main job's busy loops stop by the clock, so they cannot show what recording costs. Real code in an actor took up to 1.7 times the processor time that it takes in plain Python (`python -m benchmarks.tax`). The target is 1.05.
A profile of MuJoCo had 29% of its samples in the engine, and 11% in the kernel's clock, which its profiler reads dozens of times in a step of 5 µs.

## What each change gained

Nanoseconds for one operation, in a build with no link-time optimisation, on a crowded machine. Each is the lowest fifth of 25 batches, which took turns with plain Python's.

| Operation | Change | Before: plain, actor | After: plain, actor |
|---|---|---|---|
| `random.random` | A stand-in is called with no tuple, and calls a built-in function's own code. Its guard needs one thread-local variable | 78, 116 | 45, 54 |
| `randint` | The same | 258, 604 | 288, 298 |
| `uuid4` | A site is remembered by the addresses of its frames' code, and a little entropy is drawn past the net | 2,071, 10,119 | 1,839, 3,760 |
| `default_rng` | The same | 14,678, 25,158 | 14,191, 15,233 |
| `os.environ.get` | A name is noted once in a stint, and is then looked up as in any dict | 966, 6,310 | 1,178, 1,220 |
| `perf_counter` | No tuple | 75, 415 | 69, 365 |
| A step of MuJoCo | The processor's counter in place of the clock | 5,506, 9,167 | 5,937, 7,228 |

A replayed busy loop also reads no clock for its estimates, where it made two system calls for each of `thread_time`. That was not timed.

All together, on a quiet machine, in medians of three runs with the worst in brackets:

| Row | Before | After |
|---|---|---|
| `arithmetic` | 1.02 (1.12) | 0.98 (1.09) |
| `mujoco` | 1.20 (1.31) | 0.97 (1.00) |
| `humanoid` | 1.02 (1.18) | 1.18 (1.26) |
| `cartpole` | 1.15 (1.25) | 1.02 (1.08) |
| `generators` | 1.47 (1.48) | 1.04 (1.25) |
| `timings` | 1.73 (1.80) | 1.40 (1.85) |
| `uuids` | 1.29 (1.38) | 0.91 (0.95) |
| `environ` | 1.68 (1.69) | 1.00 (1.15) |
| `logging` | 1.37 (1.66) | 1.55 (1.60) |

The rows ran side by side, and `arithmetic`, which records nothing, ranged from 0.79 to 1.12. So a ratio under 1 is noise. `humanoid` was no better in any pair of runs, and may have become worse. A profile has 10% of it in clocks. Many of its readings come 5 µs after the last, and so must be true, and each of those now reads the counter twice as well.
The main job with MuJoCo kept 36.4% useful in the one run that ended in the time allowed.
The other five had most likely only run out of time. A run of 8 s takes 39: 13 to warm up, and 16 for its check, which does all the physics again. Three more ended, and were right, with 49.1, 47.2 and 36.3%.

## Native clocks

No recorder that first reads the clock can be free: that reading stops the processor's pipeline, so nothing that follows overlaps with it.

| Option | Outcome |
|---|---|
| Read the clock only every so often | Nothing bounds how stale a reading is after a sleep. Not built |
| Take the counter's rate from the machine | A process may be restored on another. Not built |
| **Measure the rate between true readings, and bracket the time** (`inputs/ticks.rs`) | An estimate is given only if it fits both ends, so it is never ahead, nor 250 µs behind. The record is as it was |

The first version left 17% of MuJoCo's samples in the recorder. Of those, 7 were the two atomic operations of the burst's lock, and 2 the hash that names a site. With one atomic addition, and the caller's address for a name, it has 14, about what the kernel's clock had.
To drop that addition too, another thread that closes the burst would need `membarrier`. That was not tried.

## Left

- **Python's clocks** cost some 300 ns more than plain ones without link-time optimisation. Each reading takes the session's lock, and makes half a dozen lookups. A burst for each site would spare those.
- **`datetime.now`** still takes 2.5 µs for 0.3, in a stand-in that is written in Python.
- **A line of `logging`** waited for a save and a sync when this was measured. Its record's fields are watched in Python too.
- **Every freed object** passes a hook, for the sake of repeatable hashes. That is 4% of a loop that only makes integers.
