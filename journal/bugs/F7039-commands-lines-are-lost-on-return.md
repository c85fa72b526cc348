# F7039: commands lines are lost on return

**Found by** a tester of 0.3.0. LOST data. Two ordinary faults: a machine dies and comes back, and the work returns to it. An actor appends to a file on its machine's disk, by a command for each line. It is recovered on a second machine, appends more, and is then recovered on the first again. The file lacks the lines from the second machine. Right: it has all four. The control has only the first death.

**Cause, from reading.** A replay puts back what a finished command left only if the file's making was on another disk, and here it was on this one.

**Fix.** The guess was wrong. The actor came back from an output snapshot, which had the whole log. But a child's lines are in no stream, so that piece began before 0, and any file seemed to have it already. The stream is now at least as long as the log.

**Test.** `tests/bugs/disks/commands_lines_are_lost_on_return.py`.
