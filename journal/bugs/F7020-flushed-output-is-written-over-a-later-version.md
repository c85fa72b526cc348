# F7020: flushed output is written over a later version

**Found by** a tester of 0.3.0. LOST data, in silence. One ordinary fault: a killed worker. An actor has written and flushed a file that it opened by "w", and still has it open. The driver writes the file anew, in place. The actor's worker is killed, and it later closes the file. Its old bytes are then written over the new ones. Right: the driver's version. A task fails alike. A file that was emptied by `os.truncate` gets its old bytes back. So does one that the actor opens anew by `self.file = open(path, "w")`, since the old object is closed after that. The control kills nothing.

**Cause.** Writes to such a file are not logged, as they "may as well be made twice". A replay keeps them in `Handle._unsure`, and `_go_live` makes all of them again, even those of answered calls. It is the same inode, so the fix for `known/ended_actor_flushes_into_a_newer_file` would not cure this.

**Fix.** The checksum of such a file's first write is logged. Writes that a replay has left out are not made again if the file now begins otherwise, and that cannot be a power cut's doing. Nor are they if it is empty, they were all answered, and the node has lived on. Each attempt logs its node's *era* for that. A logged rewriting of the file drops them too.

**A wrong guess.** That only a power cut could make them necessary, so that they could be dropped in one era, or wherever the file had other bytes. A tester showed four ways in which that lost data (F7404, and F7406 to F7408): a replay's own bytes may differ, and it may repeat what had come before them.

**Left.** Another's version is written over if it begins with the same first write, or if native code has the file's number.

**Test.** `tests/bugs/files/flushed_output_is_written_over_a_later_version.py`.
