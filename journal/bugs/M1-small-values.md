# M1: small values that are put kill nodes

**How it showed.** Values of up to 32 kB are never spilled or refused. Enough of them kill each node that has a copy: 370 MB did
on machines of 1 GB.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** A value of up to `INLINE_LIMIT_BYTES` lives in the tables and the log, and so on the heap of every copy. The quota
refuses only for disk. A copy that takes the shard over needs as much, and dies next.

**Fix.** The heap has [a budget, and a swap file beyond it](../memory-budget.md).

**Test.** `tests/bugs/storage/small_values_kill_the_cluster.py`. With 1,100 MB put, each node had under 200 MB of its own.

**A folder in `tmpfs`** can have no swap file, and its files take the same memory as the heap. Its room was still taken to be what the mount allowed.
It is now no more than the free memory, less one and a half times the heap for the next snapshot. So the disk's quota refuses values before the kernel kills anything.
The test is `tests/bugs/storage/small_values_kill_a_node_in_tmpfs.py`. The cost: such a node reads its cgroup's files with each measurement, and counts as full while workers have taken the memory.
