# F7418: with no births, a recovered reader missed a change in place

**Found by** a review of what [F2107](F2107-reader-keeps-its-replays-copy.md) had left. NFS mostly gives no births.

**Cause.** Only a file's birth told a changed file from a replaced one, so the reader stayed on its recorded copy.

**Fix.** With no birth, a digest of `name_to_handle_at` serves, which has the inode's generation. It was tried on ext4 with 128-byte inodes, and not on NFS.

**Left.** A file system that gives neither, and a FUSE mount that has forgotten the file.

**Test.** `tests/bugs/replay/reader_misses_new_weights_without_births.py`.
