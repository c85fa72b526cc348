# R7505: a save used up the timeout of a loop's request

**Found** in tracing [R22](R22-threads-own-loop.md), whose program now and then raised `ConnectTimeout` under load. Its stacks showed each loop standing in `connect`, behind an output snapshot.

**Cause.** A connection is saved before it is made, and a call's own loop stands still meanwhile. The client's timeout ran on, and fired in the same round in which the connection was ready. Several connections in one round add up.

**Fix.** A loop's timeouts are put off by the time of each save of over 10 ms, as they already were for a replay. Sleeps are not.

**A wrong try.** A first program made forty requests beside a large array. It failed with the fix too, on crowded cores, probably since its own work took the five seconds. The one that was kept stops the node.

**Test.** `tests/bugs/concurrency/save_uses_up_a_loops_timeout.py`.
