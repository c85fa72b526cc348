# M7097: open logs kill their node

**Found by** a tester of 0.3.0. CRASH of a node. It takes no fault: a hard limit of 1,024 open files, and some hundreds of logs that a node's workers keep open. Seen: four actors on one node have 200 logs each, far within their own limits. As they append their second lines, the node exits: "the disk failed at .../blobs: Too many open files". The answers are still right, since the actors are recovered elsewhere. Right: the node lives, as it does with 20 logs each (the control).

**Cause.** The node kept two descriptors for each of up to 512 files, whatever its limit.

**Fix.** Such files may have a sixteenth of the limit, and there are 2,048 at most. Workers append to any others by themselves.

**Cost.** Under a limit of 1,024 that is 32 files, and each append to another waits for a sync.

**Test.** `tests/bugs/appends/open_logs_kill_their_node.py`.
