# F7017: appends go to another disks file

**Found by** a tester of 0.3.0. LOST and WRONG, silently. It takes no fault: two logs on two new local disks, which were created in the same instant. Seen: a machine has two freshly formatted scratch disks, and the script makes an empty log on each. An actor then appends 100 lines to each. Nearly all 200 land in one of the files, and the other lacks its lines. Right: each has its own 100, as when the second file is created 50 ms later (the control).

**Cause.** The node knew a file by its inode and its birth. New volumes give out the same inodes within one tick of the clock, and a clone has all the same.

**Fix.** `FileId` has the device too. Its stored shape is the same: the birth is folded into 31 bits, and a flag tells such an ID from an older one. A write needs the same device. Settling does not, since a disk may have another number after a boot.

**Not chosen.** A clone has its original's file system ID. To write through the worker's own descriptor would keep its `flock` after its death, and let the node's sync take the program's error.

**Test.** `tests/bugs/appends/appends_go_to_another_disks_file.py`.

A second tester found it too: `tests/bugs/appends/append_goes_to_another_disk.py`.
