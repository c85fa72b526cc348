# R7505: a save used up the timeout of a loop's request

**Found** in tracing [R22](R22-threads-own-loop.md), whose program now and then raised `ConnectTimeout` under load. Its stacks showed each loop standing in `connect`, behind an output snapshot.

**Cause.** A connection is saved before it is made, and a call's own loop stands still meanwhile. The client's timeout ran on, and fired in the same round in which the connection was ready. Several connections in one round add up.

**Still open.** To put a loop's timeouts off by the time of each save of over 10 ms cured it, and was undone: a program's own timeouts then lost to its sleeps ([R7508](R7508-saves-put-off-a-programs-own-timeout.md)). A fix must keep the timers' order. It might put off only one that has fallen due during a long save.

**A wrong try.** A first program made forty requests beside a large array. It failed with the fix too, on crowded cores, probably since its own work took the five seconds. The one that was kept stops the node.

**Test.** `tests/bugs/concurrency/save_uses_up_a_loops_timeout.py`.
