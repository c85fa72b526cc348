# N1607: a shard that is down holds up programs that never used it

**Found by** the tester of partitions.

**How it showed.** An ended script's actors kept their cores, and a killed actor's name could not be given to another.

**Cause.** `termination_check.rs` waits for every shard's answer, and `names.rs` for every shard that was ever told the name.

**Fix, for programs.** A shard notes where it has sent each program's work. To need no cleaning, it keeps only the latest driver of each shard, which stands for the earlier ones.
A poll leaves out the shards that are down, and whoever has sent one of them work answers that it is busy. So a program still waits if a later one from the same node used the shard, or if it dates from an older release. At first any new primary counted as such an upgrade, which the tester of the fixes showed with one restart.

**Fix, for names.** What a shard has been told is now a lease of 3 s, from when it asked. A recall stops waiting once every lease along the longest route has run out: 9 s among 18 nodes, and 15 s among 2,000.
A lookup that has asked a shard which then goes down asks the next of its route.

**Not taken.** Skipping shards that have no primary, for names. Three nodes that are cut off together go on saving though they are declared dead, and would have found the killed actor.

**Cost.** An entry for each pair of shards that have exchanged work. A name that is in constant use is asked for again every 3 s, by each shard of its parent.

**Tests.** `idle_nodes_death_keeps_finished_actors.py` and `name_waits_for_nodes_that_once_read_it.py` in `tests/bugs/partitions`.
