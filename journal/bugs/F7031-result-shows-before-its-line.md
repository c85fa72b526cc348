# F7031: result shows before its line

**Found by** a tester of 0.3.0. LOST data, in silence, until the machine is back. One ordinary fault: it dies between a save and a write. This is F3400, which has no expected failure. A task appends twenty lines and returns. Its result is saved with the last ten, and its machine dies before the node has written those. The driver gets the result, no disk has the lines, and nothing warns. Right: the result waits or the task is run again, or at least the driver is told of the file. The disk is frozen for 1.5 s to widen the moment. Ten kills at random moments of two other loads missed it. The control kills nothing.

**Cause.** A task's result entered the log behind its deferred appends. A successor that cannot reach the file gives those back to their steps, but a finished task has no replay to make them.

**Fix.** A task's result does not enter the log until its deferred appends are written. So a death before that leaves it open, and its replay makes them. See [Holding back a worker](../holding-back-appends.md). A warning, as the tester proposed, would have left the lines missing.

**Cost.** A task that ends within a save of a deferred append waits for that save. In the main job that is one reward in eight.

**Test.** `tests/bugs/appends/result_shows_before_its_line.py`.
