# F2107: a recovered reader never saw what was changed in place

**How it showed.** Tasks kept the old weights, by a map, `pread` or `seek` and `read`, though they had been told of the new ones.

**Found by** the tester of the record.

**Cause.** A replay has a copy of a file that has changed. It went back to the file only if that had grown, since an inode alone does not tell a changed file from a replaced one.

**Fix.** The log has the file's birth too. If that is the same, the first new read goes to the file, and so do maps at the first wait or call after the replay (`effects/files/mapped_copies.py`).

**Test.** `replay/recovered_reader_never_sees_new_weights.py`.

**Left.** A file system that gives no births is as before.
