# F7020: flushed output is written over a later version

**Found by** a tester of 0.3.0. LOST data, in silence. One ordinary fault: a killed worker. An actor has written and flushed a file that it opened by "w", and still has it open. The driver writes the file anew, in place. The actor's worker is killed, and it later closes the file. Its old bytes are then written over the new ones. Right: the driver's version. A task fails alike. A file that was emptied by `os.truncate` gets its old bytes back. So does one that the actor opens anew by `self.file = open(path, "w")`, since the old object is closed after that. The control kills nothing.

**Cause.** Writes to such a file are not logged, as they "may as well be made twice". A replay keeps them in `Handle._unsure`, and `_go_live` makes all of them again, even those of answered calls. It is the same inode, so the fix for `known/ended_actor_flushes_into_a_newer_file` would not cure this.

**Fix.** Each attempt logs the *era* of its node as it first writes. Writes that a replay has left out are made again only if one was of another era, and then only if the file has nothing but their bytes, zeros or less. A logged rewriting of the file drops them.

**Left.** After a death or a restart of the node, a file that another has emptied looks like one that a power cut has, and is written again. So is one in which the work had written the same place twice.

**Test.** `tests/bugs/files/flushed_output_is_written_over_a_later_version.py`.
