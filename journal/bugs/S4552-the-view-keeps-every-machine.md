# S4552: the view keeps every machine that has ever joined

**How it shows.** Each join is sent the whole view, and each poll of all shards asks the departed ones too. So those grow with the machines that have left, even after `upwell forget`.

**Cause.** Nothing takes a member or a shard out of the view.

**Still open.** Calls [no longer pay for them](../departed-nodes.md). That page has a design for retiring an empty shard, and why it is not simple.
