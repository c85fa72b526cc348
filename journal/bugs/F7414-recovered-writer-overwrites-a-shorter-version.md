# F7414: recovered writer overwrites a shorter version

**Found by** a tester. LOST, in silence, from one machine's death. A task keeps a file open on a shared disk, and has flushed a line to it. The script then writes a shorter version in its place. The task's machine dies. As the recovered task closes the file, it writes its old line again, over the script's. Right: the script's version. This is F7020, whose fix holds only if the later version is no shorter, as for the second task here. The control kills nothing.

**Cause.** 

**Fix.** A shorter file passes for a torn one only if it ends at a sector. A logged write or truncation by another handle drops the left-out writes, since it was synced with them.

**Test.** `tests/bugs/files/recovered_writer_overwrites_a_shorter_version.py`.
