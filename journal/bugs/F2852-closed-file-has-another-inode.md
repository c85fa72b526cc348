# F2852: a rebuilt file that was not open is taken for another

**Found by** the author of the fix for [F2706](F2706-rebuilt-file-has-another-inode.md).

**How it showed.** A task noted the `os.stat` of a file that it had closed, and its machine died. `os.path.samestat` then said that the file was another.

**Cause.** The replay is told the lost file's inode, and a later `stat` the rebuilt one's.

**Fix.** A status of one of the work item's own files is remembered by its real inode, so it follows a rename. A checkpoint has those of the files that it carries. A restore, and a replay that is given a logged status of a rebuilt file, then use [F2706's exchange](F2706-rebuilt-file-has-another-inode.md).

**Rejected.** To exchange the inode of every rebuilt file: Python and native code would then disagree about files whose inodes nobody had asked for.

**Cost.** Once it has asked for one, each checkpoint makes an `lstat` of each file that it carries. Only the latest 4,096 are remembered.

**Tests.** `files/closed_file_has_another_inode.py` and `files/checkpoint_forgets_a_closed_files_inode.py`.
