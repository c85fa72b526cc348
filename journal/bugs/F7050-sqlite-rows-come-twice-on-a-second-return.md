# F7050: sqlite rows come twice on a second return

**Found by** a tester of 0.3.0. TWICE. Four ordinary faults, one at a time: an actor moves to and fro between two machines, which keep their disks. An actor commits rows to SQLite on its machine's disk. On its second return to the first machine, the rows from its first stay on the second are there twice: 0 1 2 3 4 5 2 3 6 7. Right: 0 to 7, once each. The control has only the first death.

**Cause, from reading.** A replay makes each change again that the log has for another disk (_worker/replay/disks.py). Nothing notes that an earlier replay has already made it on this one.

**Fix.** The guess was right. A replay that catches up on its old disk first leaves a stamp there, and the next one then makes all again. See [A change of disk](../a-change-of-disk.md).

**Test.** `tests/bugs/sqlite/sqlite_rows_come_twice_on_a_second_return.py`.
