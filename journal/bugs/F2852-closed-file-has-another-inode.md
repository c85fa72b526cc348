# F2852: a rebuilt file that was not open is taken for another

**Found by** the author of the fix for [F2706](F2706-rebuilt-file-has-another-inode.md).

**How it showed.** A task noted the `os.stat` of a file that it had closed, and its machine died. `os.path.samestat` then said that the file was another.

**Cause.** The replay is told the lost file's inode, and a later `stat` the rebuilt one's.

**Still open,** with no attempt in code. F2706's fix has a descriptor to tie the two together. Here a checkpoint would have to carry the inode of each file that it may rebuild.

**Test.** `moves/closed_file_has_another_inode.py`.
