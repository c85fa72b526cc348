# F7402: a copy replaced its target's mark

**Found by** the random programs of files, in 2 of 320 with two faults. A second recovery copied a folder with files that were made only later.

**Cause.** `shutil` copies attributes. So `copytree` into a folder of the work's own gave that the source's maker mark, which names another inode. The folder then passed for a stranger's, and was not set aside.

**Fix.** In a worker, `shutil` leaves `user.upwell.*` out.

**Left.** A driver's or a command's copy still takes them along.

**Test.** `tests/bugs/disks/merged_folder_passes_for_anothers.py`.
