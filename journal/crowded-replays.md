# Replaying on a crowded machine

**The problem.** With twenty simulators to a core, one machine of ten was frozen. Simulators stood still for up to 13 s, though
their deaths were known after 1.6. Their own replays were short. But a [booked](bookings.md) actor waits for its rollout, and the
trace showed that replaying at 50 to 120 ms a step, for up to 170 steps.

One run each, *measured*, with `benchmarks.climb`'s `fault`:

| | Longest stall, s | A replayed step, ms |
|---|---|---|
| Before | 11.4; 13.0 | 50 to 120 |
| A worker that is replaying is ten steps less nice | 8.6; 6.6 | 25 to 60 |
| A job that starts asks at once for all the results that its history holds | 3.9 | 10 to 20 |

On other, slower machines it was then 6.6 s among 20 nodes and 11.0 among 100. With fifteen steps it was 5.5 and 7.1. The trace of that run
showed actors replaying from their first call: their first checkpoint had waited for a core, and so seemed too dear to repeat.
A checkpoint now counts as slow only if two in a row are. That change was not measured by itself.

**The first guess** was that the replay merely had a twentieth of a core. That was half of it. The other half was that a job
[moves whole](jobs-move-whole.md) but its results do not: they stay in the shard that owns them, and each `get` of the replay
cost a letter there and one back. On loopback that had been under a millisecond, and nobody had noticed.

Putting the values in the letter that moves the job would save one more round trip, and make every move larger.

**Limits.** Only a node that may raise priorities can favour a worker. The favour ends a second after the last sign of a
replay, and applies to the whole process, since a task's threads cannot be told from its neighbours'.

**Checkpoints are the other cost of a crowd.** They were due after 2.5 s of wall-clock time, which here is a dozen steps.
They are now [paced](pacing-checkpoints.md), and the tasks that a replay submits are favoured too.

## Arguments are read ahead

On sixteen machines, with twenty simulators on each of 128 nodes, the learner made no update for 25 s after a machine died, and the longest stall was
11.9 s (`benchmarks.full_size`, `ordinary`, one run). An actor fetched the large arguments of one call only when that call's turn came. A replay shard's
calls each bring 100 kB from another node, so its replay, and then the backlog behind it, cost a loaded round trip or two for every call.

An actor's node now fetches the arguments of up to 256 waiting calls, or 16 MB. Twenty queued calls with 200 kB each, and the tasks that make their
arguments, took 53.5 round trips and now take 21.1, of which the calls are about six (measured, `benchmarks.round_trips --nodes 8 --only queued`).
Simulated, sixteen such arguments add 0.7 round trips where they added 14.9.
