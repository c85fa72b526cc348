# K2356: a task's recovery brought back a folder that the driver had removed

**Found by** the tester of the core, after [R1403](R1403-task-inherits-from-its-worker.md)'s third fix had given cuts to more tasks.

**Cause.** A finished task had left its log open in that worker. A restore makes every file again that the process has open for writing.

**Fix.** A cut names the write-only files that earlier tasks have left open. If one is gone from its own disk, the restored process gets a file with no name in its place, as it would have had with no failure.

**Test.** `files/strangers_recovery_brings_a_removed_folder_back.py`.
