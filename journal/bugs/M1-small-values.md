# M1: small values that are put kill nodes

**How it showed.** Values of up to 32 kB are never spilled or refused. Enough of them kill each node that has a copy: 370 MB did
on machines of 1 GB.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** A value of up to `INLINE_LIMIT_BYTES` lives in the tables and the log, and so on the heap of every copy. The quota
refuses only for disk. A copy that takes the shard over needs as much, and dies next.

**Fix.** The heap has [a budget, and a swap file beyond it](../memory-budget.md).

**Test.** `tests/bugs/limits/small_values_kill_the_cluster.py`. With 1,100 MB put, each node had under 200 MB of its own.

`tests/bugs/limits/small_values_kill_a_node_in_tmpfs.py` shows what is left.
