# F121: a thawed machine made the append that it had been waiting to make

**How it showed.** Eight tasks appended lines in a loop, four of them by `os.write`, and their machine froze. They were finished elsewhere. When it thawed, four or five of the files gained a line.

**Found by** its author, while writing a program for a known issue of [F1](F1-changes-made-again.md).

**Cause.** Such a loop spends most of its time waiting for the save ahead of an append. The answer lay waiting while the machine was frozen, and was believed. A bare append did look at the time, but before that wait.

**Fix.** It looks after the wait. And any change whose save has taken over half a second is saved once more, which an attempt that has been given up cannot do (`_worker/inputs/outside.py`).

**Test.** `tests/bugs/files/thawed_task_appends_after_its_save.py`.

**Cost.** A second save for each change on a machine so crowded that one takes over half a second.

**Still open.** A machine may freeze in the microseconds between that look and the system call (`thawed_task_appends_in_the_act.py`), or its clock may stand still with it, as a paused virtual machine's can.
No look can close that gap, since the call comes after it. Only the file system could refuse the write. Nothing has been tried for that.

**Weighed.** A write at the logged offset would make a repeat harmless, but only where there is one writer. Nothing shows that no second will come, and its line would then be overwritten. A repeated line is the lesser harm.

**A file that is written from its beginning** waited for no save at all, so a thawed actor made up to 14 more writes over its successor's later version. After a gap of half a second such a write now waits for a save, in Python and in native code.
That leaves the one call that was under way, and a saver's, which the net takes for the engine's own. For an append no system could do better: its line must be written elsewhere, and POSIX has no way to revoke another host's descriptor.
A whole file could be given a new inode by each recovery, which is not built.
