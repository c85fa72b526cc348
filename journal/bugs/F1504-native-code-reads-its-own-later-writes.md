# F1504: native code read its own later writes from a file that Python had opened

**How it showed.** A task kept counts in one open file, by `np.fromfile` and `tofile`. After a death every visit was counted twice.

**Found by** the tester of training programs.

**Cause.** The descriptor counted as recorded, though a replay is given the file as it is now.

**Fix.** A native read of such a descriptor, if it can also write, is an unlogged read. So a cut goes ahead of the next change (`files/read_back.rs`).

**Test.** `files/counts_in_a_file_are_doubled.py`.

**Cost.** A cut for each turn from reading to writing. Work that can have no cuts is still wrong, as in [F13](../../docs/known-issues.md).
