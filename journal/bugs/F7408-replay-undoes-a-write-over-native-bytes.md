# F7408: replay undoes a write over native bytes

**Found by** a tester. LOST, in silence, from one killed worker. A task lays out a file with `ndarray.tofile`, or through a duplicate, and then writes over part of that with `file.write`. The replay makes the first write again and leaves out the second. The task returns, and its file lacks what Python wrote. Right: the file of a run with no fault. The control kills nothing.

**Cause.** 

**Fix.** As for [F7404](F7404-output-is-spliced-from-two-attempts.md).

**Test.** `tests/bugs/files/replay_undoes_a_write_over_native_bytes.py`.
