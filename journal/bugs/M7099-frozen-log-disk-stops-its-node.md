# M7099: frozen log disk stops its node

**Found by** a tester of 0.3.0. HANG, with one fault: while a volume that one task logs to is frozen, nothing on that task's node is answered. The volume is not the node's own. It is frozen as `fsfreeze` does for a backup. An actor on that node, which uses no file, answers no call for as long as that lasts (60 s here). `upwell status` calls the node ready, nothing is moved, and there is no warning. Right: only the task that logs waits. In the control it logs to another disk. Known issues admit a stall only for a write that fails, and end it after 30 s.

**Cause, from reading.** A deferred append holds its shard's saved mark until the node has tried it (node/src/shard/log/appender.rs:162). `MAX_STALL` begins only when a write returns an error, so one that blocks holds the mark with no limit. The watch for hung disks (runtime/src/event_loop.rs:320) does not cover the thread for appends. That thread serves all files, so other disks' appends wait too.

**Fix.** None yet. The tester proposed: begin the stall's clock when the write is asked for, and after it hold only that work item, as for a late append. Give each file system a thread.

**Test.** `tests/bugs/storage/frozen_log_disk_stops_its_node.py`.
