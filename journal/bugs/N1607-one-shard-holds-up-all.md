# N1607: a shard that is down holds up programs that never used it

**Found by** the tester of partitions. The cause is from reading.

**How it showed.** An ended script's actors kept their cores, and a killed actor's name could not be given to another.

**Cause.** `termination_check.rs` waits for every shard's answer, and `names.rs` for every shard that was ever told the name.

**Still open.** No fix has been tried. Neither should wait for a shard that has no primary.

**Tests.** `idle_nodes_death_keeps_finished_actors.py` and `name_waits_for_nodes_that_once_read_it.py` in `tests/bugs/partitions`.
