# M7098: hung data disk stops the whole node

**Found by** a tester of 0.3.0. HANG, with no warning. One ordinary fault: a disk that only one task writes to stops answering. A task keeps a log open on a data disk, and that disk hangs (here by `fsfreeze`, as during a volume's snapshot). All other work on that node then waits for as long as the disk does, though it uses no file. The node's own disk is sound, and `upwell status` calls it ready. So it is still given other nodes' tasks, and they hang too. Right: only that task waits, or the node is given up. In 0.2.0 a worker made its own appends. The control does not freeze the disk.

**Cause.** Each deferred append held its shard's saved mark until it had been tried, and one thread wrote all files.

**Fix.** Only a file that cannot hang apart from the node holds the mark. For any other, it is the worker's later requests that wait. Each file system has its own threads, and after 10 s the drivers are told. See [Holding back a worker](../holding-back-appends.md).

**Test.** `tests/bugs/storage/hung_data_disk_stops_the_whole_node.py`.
