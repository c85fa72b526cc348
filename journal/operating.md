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
