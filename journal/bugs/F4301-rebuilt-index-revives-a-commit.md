# F4301: a commit to a WAL that was found not made came back, and was made again

**Found by** a second reading of [F1513](F1513-commit-in-doubt.md). 0.2.0 has it too. It takes two deaths.

**Cause.** A commit writes and syncs its frames, and only then enters them in the index. If it dies between, the next holder of the lock rightly finds it not made. But the frames stay until something is written over them.
If every user of the file dies first, SQLite rebuilds the index from the WAL, and takes them in.

**Fix.** Whoever finds that a commit has failed first clears the header of any frame beyond the index that marks a commit, and syncs that (`effects/sqlite/frames.py`). It has the write lock, so no living commit has such a frame.

**Test.** `sqlite/rebuilt_wal_index_revives_a_commit.py`.

**Cost.** None, unless a commit is in doubt.
