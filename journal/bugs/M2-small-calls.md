# M2: the calls since a checkpoint kill nodes

**How it showed.** So do the small arguments of an actor's calls since its last checkpoint, as when a large replay buffer gets one
frame a call.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** Those calls stay on the heap of every copy. The schedule rests for fifty times an image's cost, and the history's bytes
do not shorten that.

**Fix.** The heap has [a budget](../memory-budget.md). That alone kept the nodes alive, but the program had not ended after two minutes, since the history was still a gigabyte long.
So the arguments now count: from 64 MB of them, a checkpoint is due as soon as it costs less than keeping them does.

Such a checkpoint skips the pacer's rest. And an actor that has gathered 64 MB more while one is under way [is slowed](M1803-stalled-checkpoint-holds-calls.md) until that ends.

**Still open.** No node dies in `tests/bugs/memory/small_calls_kill_the_cluster.py`, but on a busy machine it often does not end within its two minutes. Without the bound one run got through 59,400 calls of 60,000, at a load of 30.
With it one got through 54,200 at an even pace, at a load of up to 100. That run's primary wrote 16 GB for 1.5 GB of calls, and each backup 7 GB: the log, its snapshots, the actor's images and the swap file.

Keeping such arguments out of the log was tried, by sending frames just over the limit. That writes far less, but a file for each call is no quicker. These are *measured* once each, at a load of about 100:

| Each call has | Frames a second | The primary writes for each |
|---|---|---|
| One frame of 28 kB, in the log | 345 | 310 kB |
| One of 33 kB, as a blob | 320 | 61 kB |
| Ten of 28 kB, as a blob | Over 1,090 | Not measured |

So a fix must put many calls' arguments in one blob, which needs a new kind of record.
