# Node logs, spot machines, finding the cluster, and jobs' progress

A newcomer's review and one bad run showed what an operator lacked. None of these choices was measured against its alternative:
the reasons below are arguments, and the tests named are what was checked.

## Logs from which an incident can be read

After false deaths on sixty machines, no log said who had been the leader, who had reported whom, or how long a suspect had been given.

The pure crates could have called `tracing` themselves, as quinn's do. That is less code, but it is a side effect that neither the
simulators nor a test of the coordinator can see. They emit a typed `LogEvent` instead, and `runtime/src/log/events.rs` alone has the
words. A thread writes the lines, since a node that blocks on its standard error is taken for dead. The rate limit is for each kind of
line, so that ten thousand rescued tasks do not push out the death that caused them. Only the voters log other nodes' deaths, because a
line on each of 2,000 nodes for each death would say nothing new.

The runtime also logs when its loop ran long or woke late. In the first false death that we staged (`tests/test_node_logs.py`), that was
the line that named the cause: `the node woke late delay_ms=1457`.

## Spot machines

Three steady nodes and six more formed the copysets {1,2,3}, {4,5,7} and {6,8,9}, and killing the six lost six of nine actors.

- Giving all spot nodes one `--machine` label already worked. But then both backups of every spot shard are on steady machines, which
  doubles their load, and the label misleads everything else that goes by machines.
- One copy on a steady machine is the least that survives, and is what `--spot` does. The price is that the death of that steady machine
  leaves the shard on spot machines alone until another has caught up.

Choosing where copies *belong* was not enough, since there were two ways to save on spot machines alone. A spot learner could be proven
before the steady one, so a shard without backups now takes only its steady learner at first. And a stalled steady copy was evicted at once,
so it now stays until its replacement is proven. Both rules give way if no steady machine is in good standing with the shard. Otherwise one
broken link to a lone steady machine would stop a shard for good. The voters had to move too, or the data would survive in a cluster that
could decide nothing. `crates/coordinator/tests/cluster/spot.rs` checks every view on the way, and `crates/sim/tests/spot.rs` destroys
three to nine spot machines at once under sixty random workloads.

## Forgetting a node

A dead node's shard still owns values, and other shards count its letters. Removing it from the view would need a protocol to empty
it first. So `upwell forget` only marks the member, which takes it out of listings and out of the counts of machines that decide the number
of voters and copies. The view still grows by one member and one shard for each node that has ever joined.

## Finding the cluster

After `upwell up`, `submit` used the cluster while `python train.py` silently used a private node. Ray's `init()` joins the last cluster
that was started on the machine. We join only one that was started without `--dir`, so that a test's or a benchmark's cluster never captures
another program, and the script says when it has done so.

## Progress for each function

Finished runs are counted where they end, and unfinished ones are read from the shards' tables when a watcher asks. Counting submissions
and subtracting would be cheaper, but the difference would be wrong for good after a node's death or a cancellation. Long queues are kept
encoded, so 512 of their tasks are decoded and the rest estimated. Finished counts are in memory only: putting them in the log would make
every task pay for a dashboard that is mostly closed.

"1.7 of 1 CPUs busy" was true, since nothing confines workers to the CPUs that their node offers. A node is now at most fully busy, and the
excess is shown beside it.

## Thresholds

What [the manual](../docs/operating.md) gives in outline.

A save waits for every copy. So a machine that keeps holding up saves is marked *slow* after 3 to 30 s, and others take its copies, if any can. `upwell status` and the metric `upwell_slow_nodes` report it. If it is ten times slower than the rest, it is given new work only when they are full. It keeps what it has, so drain it if that matters. It gets its copies back when it is quick again, after a minute at the soonest. At most two machines, or one in 32, are marked at a time.

If a machine stops answering, its shards usually go on with one copy fewer within 0.25 s, but never with under two.

**Memory.** The object store may take 30% of the memory (`--store-bytes`), and spills to disk beyond that. Queues, histories and values of up to 32 kB may take a quarter, and then go to a swap file in the node's folder. A folder in `tmpfs` can have none, and counts as full once the memory is. Let `ulimit -v` allow a mapping of 2 TB, which `top` shows as virtual memory. A worker takes about 5 MB before your libraries, and a queued task about 500 bytes. When memory runs out, workers are killed before the node. A task or actor that is killed beside large actors uses no retry or restart while it has other machines to try, or while a machine is down or drained, and not forgotten. It pauses, for up to five minutes or until a node joins, and moves on.

**Disk.** Use a local SSD, since its sync latency sets the pace of calls. Leave room for three times your live values and checkpoints. An actor's snapshot takes 18 MB or more on each of three disks, unless it shares one with others of its class on its node. Everything is written three times, so a stream of images can mean terabytes of wear a day. Up to 1 GB is reserved for the log and checkpoints, and values of up to 32 kB can use only half of a disk. Disks may differ in size: copies go where they fit, and a shard does with two if no third disk has room. `upwell status` says which disks are full. When a disk is full, small calls still succeed for a while, so that a program can tell its actors to drop refs.

**Network.** Checkpoints use at most about a fifth of a link, so on a narrow one they are rarer and recovery is slower.

Workers run at nice 10, but Linux may honour that only within one session. A driver that computes on every core, started from another terminal, can be slowed a hundredfold by busy workers. Do such work in a task or an actor that reserves its cores.
