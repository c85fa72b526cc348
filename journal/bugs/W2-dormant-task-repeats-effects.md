# W2: a dormant task repeated what it had done

**How it showed.** With no fault, tasks of a deep chain that had appended a line by native code appended it twice. So did those that had sent a datagram or a signal.

**Cause.** The fix of [C5](C5-one-task-to-a-process.md) replays a blocked task, and its worker agreed to that unless it knew of a reason not to. Any program with over 256 blocked tasks on a node met it.

**Fix.** Dormancy is now the last resort. The node's offers are dropped until memory or a limit runs short, or there are 2,048 workers (`runtime/src/sessions/crowding.rs`).
And a worker refuses if the kernel has counted more bytes written than the engine and the logged files account for (`client/src/worker/footprint.rs`). It also refuses once
something was too large to record, and after `ctypes`, a signal, a datagram or shared memory (`_worker/inputs/unlogged.py`).

**Tests.** `tests/bugs/calls/dormant_task_repeats_native_write.py`, and in `tests/test_dormancy.py` the reasons to keep a process and `test_a_machine_with_room_makes_no_task_dormant`.
The thresholds have a unit test only: no real machine was filled.

**Cost.** A deep program takes up to 2,048 more processes on a node, some 11 GB if there is room (*estimated*). More tasks refuse, and a chain of thousands of those exhausts a machine.
The counts are of the process, so a worker that has refused once always does. A logged command or copy that wrote anything counts as unknown, and so does writing a `.pyc`.

**Still open.** On a crowded node, a dormant task whose calls depend on something unrecorded makes them again, with a warning (`dormant_task_repeats_call_after_native_read.py`).
The kernel counts reads too, but imports are among them, and to refuse every task that has read a file natively would exhaust the machine for the many whose files never change.
An extension module's `mkdir` or `send` is counted nowhere. An image of the process, in place of a replay, would cure both, and was not tried.
