# K7709: pickled reader takes another file by its inode

**Found by** a tester. WRONG, in silence. One ordinary fault: a machine dies. Each machine has its own shard of the data at the same path, on its own disk. The disks were set up alike, so the files have one inode number. A pickled actor is reading machine 2's, and is recovered on machine 3. It goes on in machine 3's file, though its pickle has a copy of its own. Right: the rest of its own file, as in the control. The control has the same death, but machine 3's file has another inode number.

**Cause.** `contents.reopen` (_worker/replay/contents.py) accepts a file whose `st_ino` is equal, with no device, disk or birth time, and then skips the digest. An inode that is used again on one disk, after the reader's death has freed it, is alike.

**Fix.** It has the file's whole identity, with its disk and its birth. A pickle of format 38 has only the inode, and goes by that.

**Test.** `tests/bugs/pickles/pickled_reader_takes_another_file_by_its_inode.py`.
