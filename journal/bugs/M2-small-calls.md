# M2: the calls since a checkpoint kill nodes

**How it showed.** So do the small arguments of an actor's calls since its last checkpoint, as when a large replay buffer gets one
frame a call.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** Those calls stay on the heap of every copy. The schedule rests for fifty times an image's cost, and the history's bytes
do not shorten that.

**Fix.** The heap has [a budget](../memory-budget.md). That alone kept the nodes alive, but the program had not ended after two minutes, since the history was still a gigabyte long.
So the arguments now count: from 64 MB of them, a checkpoint is due as soon as it costs less than keeping them does.

**Still open.** No node has died in `tests/bugs/limits/small_calls_kill_the_cluster.py` since, but it has never ended within its two minutes. Its last runs got through 45,000 to 54,000 calls of 60,000, on a shared disk.
A trace showed why the history is still hundreds of megabytes. The node's pacer rests for about 9 s after each copy, however heavy the history. By then too much has changed for a delta, so each checkpoint is a whole image.
To let a heavy history skip that rest has not been tried.
