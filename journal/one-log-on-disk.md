# One log on disk for all of a node's copies

**Problem.** A node holds about three shards' logs, and a sync for each would triple the syncs that saves wait for. With
one shared log, though, an idle shard pins old segments, a snapshot of tens of megabytes stands in front of every save,
and a damaged frame could have belonged to any shard.

**Chosen.** One mechanism, the *rewrite*: a copy's snapshot and entries are written again, about 256 KB with each sync,
and an anchor then says that it needs nothing older. It stores new snapshots, moves idle shards forward, and makes durable
what was read at start-up, which may have been only in the page cache. Entries name their predecessors, so recovery takes
the furthest chain whatever their order on disk, and needs no record for truncation. Files of their own for snapshots
were considered, and rejected since they share the disk queue anyway and add a second file to sync. That was reasoned,
not timed. [cost-of-a-save.md](cost-of-a-save.md) has what a save takes.

**Damage or a torn write?** Each frame says how far the log was known to be synced when it was written, and an empty
frame follows 100 ms of quiet. A flaw below such a claim is damage, and every copy anchored before it is offered as
nothing rather than as a shorter log. A flipped bit in the very last frames before a crash cannot be told from a tear.

**Removals can be reordered by a power loss**, which leaves a gap among the segments. Recovery would take an unclaimed gap
for a tear and drop all that follows, so a segment is removed only when a synced frame claims it. This was found by
reasoning, and the tests did not notice when the guard was taken out.
