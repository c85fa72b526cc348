# F7049: second recovery repeats a rotated log

**Found by** a tester of 0.3.0. TWICE and WRONG, in silence. Two ordinary faults: a machine dies, and later the worker is killed. An actor logs through a `RotatingFileHandler` on its machine's disk, and has no snapshot yet. It is recovered on another machine, where the log is rotated. Then its worker is killed. The new log is given the first machine's lines again, after its own. Right: each line once, in order. A task fails alike, and so does a plain `os.rename` of a closed log. The extra bytes bring the next rotation early, so an old file's lines may be lost too. The control has only the death.

**Cause.** Each replay takes the first machine's appends for lost, and `logs._put_back` adds them to whatever has the path now. The attribute that says they were given went with the rotated file. It is the other side of `known/renamed_log_loses_lines_with_its_disk`, where that attribute stops too many lines.

**Fix.** A log that has been renamed, and its successor, are not *plain*. A second recovery sets both aside and makes them again. See [A change of disk](../a-change-of-disk.md).

**Test.** `tests/bugs/disks/second_recovery_repeats_a_rotated_log.py`.
