# F7031: result shows before its line

**Found by** a tester of 0.3.0. LOST data, in silence, until the machine is back. One ordinary fault: it dies between a save and a write. This is F3400, which has no expected failure. A task appends twenty lines and returns. Its result is saved with the last ten, and its machine dies before the node has written those. The driver gets the result, no disk has the lines, and nothing warns. Right: the result waits or the task is run again, or at least the driver is told of the file. The disk is frozen for 1.5 s to widen the moment. Ten kills at random moments of two other loads missed it. The control kills nothing.

**Cause, from reading.** A successor that cannot reach the file lets go of the saved mark (`strand`, crates/node/src/shard/log/appender.rs).

**Fix.** None yet. The tester proposed: warn the task's driver there, with the path and the machine.

**Test.** `tests/bugs/appends/result_shows_before_its_line.py`.
