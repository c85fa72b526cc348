# The journal

One file for each decision: the problem, what was tried, and what failed. An entry's figures are those of its day, and
[docs/performance.md](../docs/performance.md) has the present ones. [ARCHITECTURE.md](../ARCHITECTURE.md) explains the terms.
*The main job* is [a training run](../benchmarks/training/README.md), and P1 to P5 are [the five promises](../docs/guarantees.md).

## Begin with these

| The decision | Instead of |
|---|---|
| [Shards talk by letters that both ends log](letters-between-shards.md) | Retries and fences in every protocol |
| [A job moves whole, and only a shard at home runs anything](jobs-move-whole.md) | Running a dead node's work at its heir |
| [Every backup has all that is saved, at every moment](replicating-a-shard.md) | Snapshots that are used at once, and learners that draw level by themselves |
| [Large values are copied beside the log, or kept as lineage](blobs-beside-the-log.md) | Small saves that wait behind them |
| [A declared rollout books its actor](bookings.md), [calls it directly](hotlines.md), and [keeps one rule for both](exclusive-sessions.md) | A save, and four wake-ups of the node, in every step |
| [A declared task keeps its brief children](kept-children.md) | Logging every one |
| [Overflow stays in a district](districts.md) | Every node asking every scheduler |
| [The loss of a shard is final](lost-shards.md) | Going on from a shorter log |

[bugs.md](bugs.md) has the bugs that gave a wrong answer or a hang, and what found each.

## All the rest

**Logs and disks.** [One log for all of a node's copies](one-log-on-disk.md) · [how it is written](log-writes-and-syncs.md) · [two marks on it](two-marks.md) ·
[running ahead of it](running-ahead.md) ·
[large tables](large-tables.md) · [damaged blobs](damaged-blobs.md) · [shared memory](shared-memory-lifetimes.md)

**Membership.** [Councils of voters](councils.md) · [failure detection](failure-detection.md) · [where copies go](copysets.md) ·
[broken links](broken-links.md) · [draining](draining.md) · [how a driver follows its shard](driver-failover.md)

**Replay and recovery.** [Recording inputs](recorded-inputs.md) · [What a checkpoint holds](actor-checkpoints.md) · [state outside the instance](state-outside-the-instance.md) · [which pickles to trust](trusting-pickles.md) · [state in libraries](state-in-libraries.md) ·
[PyTorch in one](pytorch.md) · [when to take one](pacing-checkpoints.md) · [old actors](old-actors.md) ·
[long histories](long-histories.md) · [overlapping calls](overlapping-calls.md) · [comparing values](pickle-digests.md) · [comparing code](code-fingerprints.md) ·
[images of a whole process](process-images.md) · [recomputing without a storm](recovery-lane.md)

**Scheduling.** [When a queue spills](spilling-by-expected-wait.md) · [what is brief](one-cost-model.md) · [bundles](bundles.md) · [blocked tasks](blocked-tasks.md) ·
[backpressure](backpressure.md) · [placement groups](placement-groups.md) · [GPUs](gpus.md)

**Speed.** [The first version's figures](baseline.md) · the cost of [a task](cost-of-a-task.md), [a step](cost-of-a-step.md) and
[a save](cost-of-a-save.md) · [round trips](round-trips.md) · [blobs with their records](attachments.md) · [when to flush](one-flush-deadline.md) ·
[a busy node](a-busy-node.md) · [blobs' files](reusing-blob-files.md) ·
[other workloads](other-shapes.md) · [pickling](python-pickling.md) ·
[who reads a socket](client-threads-and-sockets.md) · [connections between nodes](connections-between-nodes.md) ·
[threads for sockets](io-threads.md) · [placing wake-ups](placing-wake-ups.md) · [thread priorities](thread-priorities.md) · [sharing a core](sharing-a-core.md) · [which fast paths pay](pruning-fast-paths.md) ·
[what exact recovery costs](cost-of-recovery.md) · [simulators and endless loops](snapshots.md)

**Scale.** [Each failure, with and without its defence](failures-of-scale.md) · [200 real nodes](crowds.md) ·
[what every node wants at once](popular-things.md) · [when the network is full](congestion.md) · [large values in pieces](flow-control.md) · [nodes that tipped over](parcels.md) · [overflow that lasts](standing-credit.md) · [replaying on a crowded machine](crowded-replays.md)

**What users meet.** [`import ray`](ray-under-its-own-name.md) · [Tune and RLlib](rays-libraries.md) · [streams and cancellation](streams-and-cancellation.md) ·
[results that a kill could overtake](overtaken-results.md) · [full disks](full-disks.md) · [replays that differ](divergence.md) ·
[a `get` that stops at an error](first-error.md) · [when a driver's actors end](ending-a-drivers-actors.md) · [scripts as jobs](submitted-scripts.md) ·
[debugging in one process](one-process-debugging.md) · [watching](watching.md) · [replay under a debugger](replay-under-a-debugger.md)

**Running it.** [Keys and addresses](cluster-keys-and-addresses.md) · [`upwell up`](local-cluster.md) ·
[Slurm, Kubernetes and wheels](deployment.md) · [node logs, spot machines and jobs' progress](operating.md) ·
[what a panic costs](panics.md) · [pinning the formats](formats.md)

**How it is checked.** [The seeded simulator](simulator.md) · [simulating the real client](one-client.md) · [model checking](model-checking.md) · [real faults](real-faults.md) ·
[fuzzing](fuzzing.md) · [simulating 2,000 nodes](simulating-at-scale.md) · [how the main job is timed](main-job.md)
