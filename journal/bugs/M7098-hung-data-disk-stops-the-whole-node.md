# M7098: hung data disk stops the whole node

**Found by** a tester of 0.3.0. HANG, with no warning. One ordinary fault: a disk that only one task writes to stops answering. A task keeps a log open on a data disk, and that disk hangs (here by `fsfreeze`, as during a volume's snapshot). All other work on that node then waits for as long as the disk does, though it uses no file. The node's own disk is sound, and `upwell status` calls it ready. So it is still given other nodes' tasks, and they hang too. Right: only that task waits, or the node is given up. In 0.2.0 a worker made its own appends. The control does not freeze the disk.

**Cause, from reading.** A deferred append holds the shard's saved mark until it is written (crates/node/src/shard/log/appender.rs:122). The limit of 30 s (`MAX_STALL`) begins only when a write returns an error. One thread writes all files, too.

**Fix.** None yet. The tester proposed: begin that limit when the write is issued, warn, and then count the node as stalled.

**Test.** `tests/bugs/storage/hung_data_disk_stops_the_whole_node.py`.
