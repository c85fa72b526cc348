# O1802: a drain on full disks lasted five minutes, and ended as a crash

**How it showed.** A node with 280 MB of uncopied results had not exited 25 s after SIGTERM, and its copies had taken the others' room for checkpoints.

**Found by** the tester of the core.

**Cause.** A drain copied every result that had only lineage, whatever room there was. A leaving node also stayed a shard's third copy until another disk had room for one.
After 300 s it exited all the same, even in an operator's drain, and even with a shard's only copy.

**Fix.** A result that does not fit keeps its lineage. A shard does with two copies, unless the leaving one is its last on a steady machine. Only a signal sets a time limit.

The tester of the operator's tools found that the command also took a node's death for the end of its handover. It no longer does while any shard misses that node.

**Tests.** `storage/drain_waits_for_room_that_never_comes.py` and `storage/drain_with_copies_that_fit_nowhere.py`.

**Cost.** `upwell drain` waits for as long as a needed copy fits nowhere, and says so after 30 s.

**Left as it is.** The last steady machine may be drained, since a cluster of spot machines alone is allowed.
