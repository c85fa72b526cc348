# S4552: the view keeps every machine that has ever joined

**How it shows.** Each join is sent the whole view, and each poll of all shards asks the departed ones too. So those grow with the machines that have left, even after `upwell forget`.

**Cause.** Nothing takes a member or a shard out of the view.

**Still open.** After 190 had left, ten joins and the polls of `upwell status` for them took 2.4 MB, where they had taken 1.0. It was 3.9 while newcomers were sent the old shards. Calls [pay much less for them](../departed-nodes.md), but each save still lists every copy. That page has a design for retiring an empty shard, and why it is not simple.

**An open program** shows it with 200 spot machines that come and go: `tests/bugs/membership/departed_nodes_slow_every_join.py`.
