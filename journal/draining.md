# Draining a node

**Problem.** SIGTERM ended a node like a crash. Nothing saved was lost, but running tasks started again, actors replayed
their logs, results that had only lineage were recomputed, and every shard with a copy there was a copy short for a while.

**Design.** A member has a duty, agreed through the coordinator, that only advances.

1. *Draining*: nobody places work there. Its shard passes on what is not running, checkpoints each actor between calls
   and moves it, and copies its lineage-only blobs. Running steps get 20 s.
2. *Leaving*: the coordinator treats it as absent when it chooses copies, voters and schedulers. A backup takes over its
   shard. It exits once the view relies on it for nothing.

One flag would not do: the shard must stay at home while tasks finish, since only a shard at home runs anything, and must
then leave. Moving the other shards' copies during the first stage would overlap the two, but would need a second set of
placement rules.

**Limits.** Exiting at any point is only a crash, so every wait is bounded: 10 s for the cluster to agree, 300 s in all.
When a whole cluster is signalled at once, each node sees that nobody is staying and exits. `upwell down` sends two
different signals, because two of one kind can arrive as one.

A task pinned to the draining node still runs there during the grace. Otherwise a running parent could wait for its own
child until both were cut off.
