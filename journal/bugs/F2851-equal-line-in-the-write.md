# F2851: an equal line passes for one whose write was cut short

**Found by** the tester of clients, from reading. It is what [F2850](F2850-append-passes-for-anothers.md) has left.

**How it showed.** A worker was killed at the system call of an append, and another appended an equal line before the recovery. The file had one of the two.

**Cause.** A mark and a write are two calls, so a death between them leaves only the bytes to go by.

**Still open.** Marks have cut the time of doubt from a save to those calls. To end it, all appenders would need a lock that outlives its holder, and outside programs would not take that.
Native appends, a bare descriptor's later ones, and files with no room for attributes have no such marks. From reading, the ending of a longer line can still pass for theirs.

**Test.** `files/equal_line_passes_for_an_unwritten_one.py`.
