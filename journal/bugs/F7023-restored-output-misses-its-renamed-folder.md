# F7023: restored output misses its renamed folder

**Found by** a tester of 0.3.0. LOST data, in silence. One ordinary fault: a killed worker. An actor has a file open by "w" when its snapshot is taken. It then renames the file's folder. Its worker is killed. No line that it writes from then on reaches the file. Right: all lines. A task with a savepoint fails alike, on any disk. With "a" all is right. It looks like `log_in_a_renamed_folder_goes_nowhere`, which needs no snapshot and has another cause. The control kills nothing.

**Cause, from reading.** The restore misses the file, and puts one back at the old path. The logged rename takes that away (`disks.take_away`, _worker/effects/files/changes.py), and the handle keeps writing to it.

**Fix.** The guess was right. After a restore each handle compares what it has been given with its own file, and finds that [by its identity](../open-files-by-identity.md). What the restore had made in its place is removed.

**Test.** `tests/bugs/files/restored_output_misses_its_renamed_folder.py`.
