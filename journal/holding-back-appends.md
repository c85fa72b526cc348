# Holding back a worker for its deferred appends

**Problem.** [A deferred append](node-appends.md) held its shard's saved mark until it was written. That lets a worker's next call go at once, which the main job needs. But it ties every work item on the node to one file:

- A data disk that hung stopped the whole node ([M7098](bugs/M7098-hung-data-disk-stops-the-whole-node.md)).
- A task's result could be saved, and its lines stranded on a dead machine ([F7031](bugs/F7031-result-shows-before-its-line.md)).

| Option | Why not |
|---|---|
| Let go of the mark after a time | An actor's reply follows its line into the log within microseconds. So it would be shown without the line ([M7300](bugs/M7300-actor-that-logs-meets-a-frozen-disk.md)) |
| Give the node up | Its actors pay for a recovery, and a driver on that machine still finds the line missing |
| Hold only what depends on that reply | Other workers have been shown it, and messages between shards go in order |
| Have every output wait for its appends | That is how it began: 41.8% of useful time against 54.3% |
| Write through the worker's own descriptor | It settles the file's identity, but the node would keep the worker's `flock` and take its sync's error. `pidfd_getfd` is refused in most containers |

None of those was built for this decision. The figures are from [the earlier one](node-appends.md#behind-the-output-gate).

**Decision.** A file is *steady* if it is in memory or on the node's own disk. That cannot hang while the node goes on, so its appends hold the mark as before.
For any other file nothing holds the mark. The node serves no later request of that worker's until the append is written, except inputs, holds, releases and appends to the same disk. That is one question, `Appender::holds_back`, and it is a list of what may pass.
A task's result waits there for any file, and so does whatever follows the closing of one.

A worker that dies leaves its appends holding the mark, so that its replay finds them made. If the disk takes a second over a job, those let go too, and their work items count as late. After 10 s the drivers are told.

**Cost.** On a data disk, a call or a reply that follows an append waits for a save and the write, as all did in 0.2.0. So does a turn from a log on that disk to one on another. The main job's trace is in `/dev/shm`, so it pays only as a task ends just after an append.

**Left.** A write to a steady file that fails, as at a quota, still stalls the shard for 30 s if a call or a reply has overtaken it ([F4450](bugs/F4450-result-overtakes-a-failed-append.md)).
