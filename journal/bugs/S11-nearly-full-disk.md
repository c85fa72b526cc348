# S11: one nearly full disk failed tasks, though four others had room

**How it showed.** Another program left 100 MB on one of five machines. Tasks of a script elsewhere failed with `OutOfDiskError`.

**Found by** the audit of `d39d859`.

**Cause.** Any full copy made its shard refuse, and the coordinator knew nothing of room, so it was never replaced.

**Fix.** The view says which disks are full. A node whose disk is full, and mostly of something else, asks to be relieved. While the
machines with room are enough to save, it is given no copies, and its own shard and work go elsewhere. Requests wait for that, and are
not refused. It comes back once it has room for what it gave up, or is needed.

Copies that have themselves filled a disk stay, and their shard refuses as before. They would fill the next disk too, and go round.

**Tests.** `storage/one_nearly_full_disk_fails_tasks.py`; `a_node_that_something_else_has_crowded_out…` in the simulator.

**Cost.** Such a node restarts once and then runs nothing, so work that only it can run waits for room. The view has a new field.

**A cluster of three** still refused, since the first fix wanted room for all three copies. Two machines with room are now enough, as they are after a death, and shards have
two copies until the third has room (`storage/one_full_disk_of_three_fails_tasks.py`). A node first waits until those that share its disk say that they are full too.

**Left.** With only one machine that has room nothing could be saved there, so large values are refused.
