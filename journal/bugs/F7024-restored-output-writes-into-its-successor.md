# F7024: restored output writes into its successor

**Found by** a tester of 0.3.0. LOST and WRONG data, in silence. One ordinary fault: a killed worker. An actor has a file open by "w" when its snapshot is taken. It then renames it, writes on, and makes a new file under the old name. Its worker is killed. The lines that it wrote and writes to the first file now land in the new one, over its contents. Right: each file has its own. A task with a savepoint fails alike, on any disk. With "a" all is right. The control kills nothing.

**Cause.** The restore opens the old path, which is the new file by now, and a file that was opened by "w" is written again in a replay. `Handle.follow_move` (_worker/effects/files/handles.py) returns at once if the inode is its `first_inode`, and otherwise comes too late for that. B5802 mended this for a replay from the start.

**Fix.** After a restore each handle compares what it has been given with its own file, and finds that [by its identity](../open-files-by-identity.md).

**Test.** `tests/bugs/files/restored_output_writes_into_its_successor.py`.
