# F7036: second recovery copies a later log

**Found by** a tester of 0.3.0. LOST data, in silence. Two ordinary faults: a machine dies, and later the worker is killed. An actor rotates its log by copying and truncating it, on its machine's disk. It has no snapshot yet. It is recovered on another machine, logs more, and then its worker is killed. The copy now has the later lines, and the first ones are nowhere. Right: the copy has the first lines, and the log the later ones. A task fails alike. The control has only the death.

**Cause.** A copy of the work's own file is not recorded, since a replay is to make the source again first (`_with_copied`, _worker/effects/files/changes.py). But `_open_lost` takes a log that has the work's mark as it is, and does not begin it again. So the copy and the truncation are repeated on the log's later contents.

**Fix.** A log that has been copied or cut is no longer *plain*, so a second recovery sets it aside and begins it again. See [A change of disk](../a-change-of-disk.md).

**Test.** `tests/bugs/disks/second_recovery_copies_a_later_log.py`.
