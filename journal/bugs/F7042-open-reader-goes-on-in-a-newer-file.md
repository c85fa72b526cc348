# F7042: open reader goes on in a newer file

**Found by** a tester of 0.3.0. WRONG answer, in silence. One ordinary fault: a killed worker. An actor reads a data set of 2 MB record by record, from a file that it keeps open. A new version is put in its place by `os.replace`, which is safe for such a reader. Its worker is killed. It then goes on at the same offset in the new file, so one pass mixes two versions. Right: the rest of the old one, or at least an error that names the file. A task fails alike. F5 is of far larger files, and says that the work then fails. The control kills nothing.

**Cause.** A file of over 1 MB is recorded only once a sixteenth has been read, in the step that opened it. At the first read that is not in the log, `Handle._open_real` (_worker/effects/files/handles.py) opens the path again, and does not compare the inode and birth that the log has.

**Fix.** Up to 4 MB of the files that an actor's call leaves open for reading are recorded as it ends. Any other is opened again [by its identity](../open-files-by-identity.md). If it has been replaced, a reader that has read nothing yet takes the new one, and any other raises `FileNotFoundError`.

**Tried.** To record every such file of up to 32 MB. Six open shards then took 1.1 GB of the nodes' disks ([F7410](F7410-open-inputs-fill-the-nodes-disks.md)).

**Left.** A task, or an actor with a larger file, gets that error in place of the old contents, unless a snapshot has them.

**Test.** `tests/bugs/files/open_reader_goes_on_in_a_newer_file.py`.
