# M7099: frozen log disk stops its node

**Found by** a tester of 0.3.0. HANG, with one fault: while a volume that one task logs to is frozen, nothing on that task's node is answered. The volume is not the node's own. It is frozen as `fsfreeze` does for a backup. An actor on that node, which uses no file, answers no call for as long as that lasts (60 s here). `upwell status` calls the node ready, nothing is moved, and there is no warning. Right: only the task that logs waits. In the control it logs to another disk. Known issues admit a stall only for a write that fails, and end it after 30 s.

**Cause.** Each deferred append held its shard's saved mark until it had been tried, and one thread wrote all files.

**Fix.** Only a file that cannot hang apart from the node holds the mark. For any other, it is the worker's later requests that wait. Each file system has its own threads, and after 10 s the drivers are told. See [Holding back a worker](../holding-back-appends.md).

**Test.** `tests/bugs/storage/frozen_log_disk_stops_its_node.py`.
