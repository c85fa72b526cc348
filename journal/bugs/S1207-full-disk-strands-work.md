# S1207: work waited for a node with a full disk, and nothing said so

**How it showed.** Something else filled the disk of the one machine with a GPU. Its tasks waited. `explain` said that others held the GPU, and `available_resources()` that it was free.

**Found by** the tester of the core.

**Cause.** Such a node [gives up its shard](S11-nearly-full-disk.md), and the tools took any living node without one to be joining.

**Fix.** Its state is `disk full`, and none of its resources are free. Work that only it could run warns its driver, and `explain` names the disk.

**Test.** `scheduling/full_gpu_machine_strands_work_silently.py`.

**Cost.** None.
