# Where a shard's copies go

**Problem.** Disjoint copysets make a mass death least likely to take every copy of some shard. But four nodes do not
divide into threes, and sets worked out from the current members would move data at every join.

**Choice.** Up to eight nodes, a shard is copied to the nodes that follow its home, so all carry the same load.
Beyond that, each node is given a copyset number once, when it first joins, and its shard goes to the others with that
number. A place that is empty, or that is needed for a second rack, goes to a stand-in, another for each shard so that
none is sent many at once. Joins then leave full copysets
alone, at the price of one reshuffle when the ninth node arrives.

**Keeping the last copies.**
- `last_proven` is the last set of copies that was able to save. A lone primary saves nothing, so the backup that died
  before it stays in the set, and both disks are waited for.
- The last backup is not evicted until another is proven. Evicting it would not let the primary save, and would turn
  the primary's death from a promotion into a wait.
- An evicted copy is barred for a second and avoided for thirty. Both double each time, to limit churn under a fault
  that lasts.
