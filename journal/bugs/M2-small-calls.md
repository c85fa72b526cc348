# M2: the calls since a checkpoint kill nodes

**How it showed.** So do the small arguments of an actor's calls since its last checkpoint, as when a large replay buffer gets one
frame a call.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** Those calls stay on the heap of every copy. The schedule rests for fifty times an image's cost, and the history's bytes
do not shorten that.

**Fix.** The heap has [a budget](../memory-budget.md). That alone kept the nodes alive, but the program had not ended after two minutes, since the history was still a gigabyte long.
So the arguments now count: from 64 MB of them, a checkpoint is due as soon as it costs less than keeping them does.

**Still open.** No node has died in `tests/bugs/limits/small_calls_kill_the_cluster.py` since, but it often does not end within its two minutes. On a quiet machine it once took 50 s, and on a shared disk it got through 32,000 to 54,000 calls of 60,000.
A trace showed why the history is still hundreds of megabytes. The node's pacer rests for about 9 s after each copy, however heavy the history. By then too much has changed for a delta, so each checkpoint is a whole image.
Letting a heavy history skip that rest, by calling it overdue in `Schedule::due_at`, showed no gain and was not kept. Two runs took 79 and 109 s, at loads of 20 and 50, and one at a load of 150 got through 22,000 calls.
Other work on the disk matters more than that change, so it needs a machine to itself.
