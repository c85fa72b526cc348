# F7017: appends go to another disks file

**Found by** a tester of 0.3.0. LOST and WRONG, silently. It takes no fault: two logs on two new local disks, which were created in the same instant. Seen: a machine has two freshly formatted scratch disks, and the script makes an empty log on each. An actor then appends 100 lines to each. Nearly all 200 land in one of the files, and the other lacks its lines. Right: each has its own 100, as when the second file is created 50 ms later (the control).

**Cause, from reading.** The node, which now makes the appends, knows a file by `FileId { inode, born_ns }` (protocol/src/appends.rs), with no device. New file systems give out the same inode numbers, and a birth time has the grain of a kernel tick. So `Appender::add` takes the second path for a new name of the first file, and `Files::write` (runtime/src/appends/mod.rs) writes to the one that it has open. A cloned volume beside its original has equal IDs for all of its files: not tried.

**Fix.** None yet. The tester proposed: put the file system into the ID, or have the node compare devices when a listed file comes with another path.

**Test.** `tests/bugs/appends/appends_go_to_another_disks_file.py`.

A second tester found it too: `tests/bugs/appends/append_goes_to_another_disk.py`.
