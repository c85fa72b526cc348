# S4550: a fan-out ran on one node

**How it showed.** `w = learner.weights.remote()` and then 320 rollouts that take `w`: 319 ran on the driver's node, and seven nodes stood idle. So did a batch with a `put`, and the tasks of a placement group.
And when four nodes with a queue became twelve, one worked through hundreds of tasks alone.

**Cause.** A task whose argument is not yet saved or fetched gives its core back, so a whole queue passed through one core in one turn. Each task returned as one that has moved twice does.
Such a queue left only if it started nothing for a second.

**Fix.** [No task waits beside an idle core](../idle-cores.md).
