# F7050: sqlite rows come twice on a second return

**Found by** a tester of 0.3.0. TWICE. Four ordinary faults, one at a time: an actor moves to and fro between two machines, which keep their disks. An actor commits rows to SQLite on its machine's disk. On its second return to the first machine, the rows from its first stay on the second are there twice: 0 1 2 3 4 5 2 3 6 7. Right: 0 to 7, once each. The control has only the first death.

**Cause, from reading.** A replay makes each change again that the log has for another disk (_worker/replay/disks.py). Nothing notes that an earlier replay has already made it on this one.

**Fix.** None yet. The tester proposed: on a return, set the old file aside and make all of it again.

**Test.** `tests/bugs/sqlite/sqlite_rows_come_twice_on_a_second_return.py`.
