# M1: small values that are put kill nodes

**How it showed.** Values of up to 32 kB are never spilled or refused. Enough of them kill each node that has a copy: 370 MB did
on machines of 1 GB.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** A value of up to `INLINE_LIMIT_BYTES` lives in the tables and the log, and so on the heap of every copy. The quota
refuses only for disk. A copy that takes the shard over needs as much, and dies next.

**Still open.** `tests/bugs/limits/small_values_kill_the_cluster.py` shows it. No fix has been tried.
