# Watching without an event for every task

**Problem.** A run of 1.5 million tasks a second cannot report each one anywhere, and much of it never reaches a node one
task at a time: a declared parent keeps its children, and steps its actor by a hotline.

**Options for gathering.** Only the last was built.

- *Nodes push summaries to a collector.* It costs something when nobody is looking, an idle cluster is no longer idle, and
  the collector is one more role to move when a machine dies.
- *A query spreads down a tree of nodes.* Every figure is fresh, but it is a new protocol in the core, with timeouts, in
  which one frozen node hides a branch just when someone wants to see it.
- *The watcher asks, 64 nodes a second, in turn.* Counters only rise, so a node that is asked rarely still gives an exact
  average. The core gains one method that takes `&self`. The price is that with 2,000 nodes a figure may be 35 s old.

Measured: 2 to 5 ms of each node's processor time a second, on a machine with a load of about 30
(`python -m benchmarks.watching`). The cost of the counters themselves is too small to see in that noise, and has not been measured.

**Utilisation** is workers' processor clocks, read only when asked. Adding up the times that steps took would count a parent
for as long as it is blocked.

**Overhead** is what one process can time with one clock, which leaves out queues and saves. In one run of the declared
training job on an overloaded machine it showed a p99 of 6 ms at a moment after the fault, when the job's own figure for the
simulators that the fault spared was 20 ms. So the page says what it measures, and draws saves beside it.

**Wrong guesses.**

- Restarts were first counted on moves marked as rescues. An actor that has lost its machine is placed by a global scheduler,
  and moves as overflow, so a test with a real kill counted none. They are now counted when a shard resumes.
- The timeline first had the newest event on top. In the first screenshot a death's own recoveries had pushed it out of sight.
  Events are now grouped in episodes, each under its cause.

With 50,000 tasks queued, being watched cost each of three nodes 2 to 5 ms of processor time a second, and the watcher
10 ms (`python -m benchmarks.watching`, one run on a busy machine, at about `4487148b`). The counting that goes on unwatched has not been measured.

## Reference

The dashboard's figures, and the lines of a node's log, which [the manual](../docs/watching.md) gives in outline.

| Figure | What it is |
|---|---|
| Busy | The CPU time of workers, including pickling and replays, but not their child processes |
| GPUs | How many are reserved, not how busy they are |
| Overhead | The time from handing work to a free worker until its result, less the time that it ran. It leaves out queueing and saves, so it is lower than [the benchmarks' overhead](../docs/performance.md) |
| Save | The time until every copy has a batch of the log |
| Restores from, To replay, Kept | An actor's kind of [checkpoint](../docs/checkpoints.md), its work since then, and the size of the history kept for that |

| To learn | Look for |
|---|---|
| Who led the voters | `there is a new leader`, `no leader is known` |
| Who was suspected, and who died | `a neighbour is reported`, `a node has died` |
| Whether a death was false, and why | `a suspect has answered too late`, `the node woke late`, `heartbeats are slow` |
| Which copies were dropped | `a copy has stalled`, `a backup does not answer`, `a node is slow` |
| What became of a shard | `a shard has stopped saving`, `this node leads a shard`, `a shard has no living copy` |
| What became of an actor | `an actor is restored`, `cannot be restored from its snapshot` |

"The network is the limit" means that large values are filling a node's link. The metric `upwell_blob_sent_bytes_total` says whether they are awaited values, repairs or checkpoints.

A function that is "held back" has had calls queued for over a second, so `remote()` is slowed to the pace at which they finish. Bursts are allowed until a gigabyte is queued. If neither memory nor disk has room, `remote()` waits, and raises `OutOfDiskError` after half a minute without progress.

The dashboard: It keeps ten minutes of charts, and polls at most 64 nodes a second.
