# When an actor takes a checkpoint

**The problem.** Every actor took one each 2.5 s of wall-clock time. With twenty simulators to a core that is once in a dozen steps, and a
machine with 160 of them wanted to send about 230 MB/s of checkpoints (computed, for 1 MB and three copies). That was most of
[the collapse](congestion.md). Each constructor's reply also waited for a checkpoint's copies, so a job began with a burst.

**What we do.** A checkpoint is *wanted* or *overdue*.

- It is wanted 2.5 s after the last, once it saves fifty times its cost. For a large state the saving must be real work, unless the
  log is keeping objects alive: a megabyte takes 100 ms of work, or ten idle seconds.
- A shard copies one wanted checkpoint at a time, oldest first, and then rests so that its machine spends a fifth of its time on them.
  Nobody measures the link. The time that the last copy took stands for its speed and for its other traffic.
- It is overdue once a replay would take 3.5 s. Then it takes no rest, and four may be under way. This is the floor.
- If it stays overdue for 15 s, the driver is warned, with an estimate of the recovery.
- A declared constructor takes none, since it can be run again. An undeclared one still does, because native code may have drawn entropy
  that no replay would draw again. So a job of many large undeclared actors still begins with a burst.

**What a replay would take** is the steps' time, less their sleeps and their waits for a core. Processor time alone was the first idea,
but an actor that drives a simulator in another process uses none, and would never have been overdue. The kernel counts a thread's
time in the run queue, and reading that once for each step of over a millisecond costs a system call.

That work is multiplied by the replays that each surviving core would get, were this machine to die. Twenty actors with 3.5 s each would be
70 s for the three cores that are left of four. So there each is overdue at about 0.5 s. In a large cluster they are taken to bunch up on five nodes. A node
that cannot [put replays first](crowded-replays.md) counts the waits for a core too.

**Measured**, one run each, with `python -m benchmarks.narrow training --kill`: four machines of one core at 100 Mbit/s, and eighty simulators.
The floor was then 5 s. The first three rows ran on four quiet cores of a busy machine, and the last two on one virtual machine.

| | MB/s from each machine | Updates | Longest stall after a death, s | Work lost, s |
|---|---|---|---|---|
| Each 2.5 s | 9.2 | 3 | over 15 | 4.5 |
| Paced (`911ce92`) | 5.2 | 12 | 8.5 | 5.9 |
| And blobs under flow control (`605e81e`) | 4.6 | 29 | 8.1 | 4.5 |
| The same, with a fifth of the time for checkpoints | 4.6 | 22 | 5.9 | 3.2 |
| With half of the time | 5.0 | 20 | 6.3 | 3.2 |

Half bought no quicker recovery, so it is a fifth. That variant was one constant, and was not committed.

**The floor** was lowered after runs taken side by side on quiet cores, at `4e1ee00`. With 5 s the longest stall was 8.0, 8.0 and 6.7 s, and with 3.5 s it was 6.1, 6.0 and 5.6. That
cost about 0.6 MB/s, and no updates: 26 to 29 in five runs, against 25 to 30.

**The price** is the last column. With no cap a death costs 1.4 to 1.9 s of work, much as before (1.7), because checkpoints are then nearly as
frequent as they were. Under the cap it costs 3 to 5 s. An actor with ten million calls was back in 1.65 s
(`benchmarks.endurance`, `ages`).

**A wrong guess.** With no cap the longest stall was 9 to 10 s in four runs, against 5.0 in one run before, and we blamed rarer
checkpoints. But no actor had replayed more than 19 steps. A rollout's brief children are not saved, so its replay submits them all again. Two
thousand queued on one node behind its simulators, and a rollout that waited for them kept its actor [booked](bookings.md). Since `08777bd` the
tasks that a replay submits go ahead of other work too, and the stall was 3.8 and 4.4 s.

**Still short.** On [sixteen real machines](first-climb.md#on-a-narrow-network) the longest stall after a death was 14 s, with or without a cap, where it had been 9.7 with a
checkpoint each 2.5 s. That was with the floor at 5 s. Three earlier runs there, of 17 to 18 s, are not comparable: NumPy was installed in an unusual place, was taken for the user's own code,
and made each checkpoint ten times dearer. We have not separated replay from the rest of that stall.

**Not tried:** deltas. The main job changes a few bytes of its megabyte in each step, which would flatter them.
