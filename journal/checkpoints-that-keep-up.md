# Checkpoints that keep up on a crowded cluster

**Problem.** On 128 nodes with twenty simulators to a core, most simulators of `889bb94` never had a checkpoint, and a machine's death cost 5.3 s of work.

**A question for sixteen machines.** On one machine a death takes a quarter of the cluster, and all nodes share one disk. So it cannot say whether checkpoints keep up
where eight nodes share a real link, nor what a simulator waits for when 160 of them scatter over 120 nodes. Sixteen is the size of the earlier runs.
