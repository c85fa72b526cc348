# S11: one nearly full disk failed tasks, though four others had room

**How it showed.** Another program left 100 MB on one of five machines. Tasks of a script elsewhere failed with `OutOfDiskError`.

**Cause.** Any full copy made its shard refuse, and the coordinator knew nothing of room, so it was never replaced.

**Fix.** The view says which disks are full. A node whose disk is full, and mostly of something else, asks to be relieved. While the
machines with room can hold every copy, it is given no copies, and its own shard and work go elsewhere. Requests wait for that, and are
not refused. It comes back once it has room for what it gave up, or is needed.

Copies that have themselves filled a disk stay, and their shard refuses as before. They would fill the next disk too, and go round.

**Tests.** `cluster/one_nearly_full_disk_fails_tasks.py`; `a_node_that_something_else_has_crowded_out…` in the simulator.

**Cost.** Such a node restarts once and then runs nothing, so work that only it can run waits for room. The view has a new field.

**Left.** With no machine to spare, as in a cluster of three, one full disk still makes its shards refuse.
