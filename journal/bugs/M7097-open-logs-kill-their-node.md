# M7097: open logs kill their node

**Found by** a tester of 0.3.0. CRASH of a node. It takes no fault: a hard limit of 1,024 open files, and some hundreds of logs that a node's workers keep open. Seen: four actors on one node have 200 logs each, far within their own limits. As they append their second lines, the node exits: "the disk failed at .../blobs: Too many open files". The answers are still right, since the actors are recovered elsewhere. Right: the node lives, as it does with 20 logs each (the control).

**Cause, from reading.** The node now keeps two descriptors for each run of appends, for up to 512 files (`MAX_FILES`, node/src/shard/log/runs.rs), whatever its limit is. That alone is 1,024. The persister then cannot open a blob's file, and takes that for a failed disk. placement.md counts only four descriptors for each worker. Under a limit of 4,096, runs would take a quarter of what some hundreds of actors need: not tried.

**Fix.** None yet. The tester proposed: let runs have only a share of the node's limit, and have the persister wait at `EMFILE`.

**Test.** `tests/bugs/appends/open_logs_kill_their_node.py`.
