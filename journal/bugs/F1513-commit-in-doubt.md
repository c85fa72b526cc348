# F1513: a commit in doubt was dropped if another had added a row

**Found by** the tester of assumptions.

**Cause.** Any other `lastrowid` passed for proof that the lost attempt had committed. An upsert that updated was repeated in silence, and so was a lone `create table`, which then raised.

**Fix.** A commit leaves a witness in an attribute of the file (`effects/sqlite/commits.py`), and a recovery goes by the first of these that holds:

| Evidence | Verdict |
|---|---|
| The witness says that it was made and synced, or that it failed or was still preparing | That |
| The database has the version that it built on, or had when a later commit looked | Not made |
| The witness says that it was made | Made |
| Up to 16 of its rows are as it left them | Made, with a warning |
| None | Made again with a warning, or `OutcomeUnknownError` with no retries |

A statement that commits by itself is given a transaction for this, unless another thread or a function of the user's could notice.

A review of this fix found that a driver's equal increment passed for the lost commit. So a commit first waits for readers, by `sqlite3_db_cacheflush`, and is only preparing until then. That still happens if the death comes amid SQLite's own writes.

**Tests.** `moves/equal_increment_hides_a_lost_commit.py`, `assumptions/commit_in_doubt_is_dropped.py`, and the three programs that use `sweeping.py`.

**Cost.** Four changes of an attribute and a query for each commit. Not timed.

**Tried.** To say "done" before the sync. The sweep with a power cut found the attribute on the disk without the WAL. To trust the change counter in exclusive locking mode, where it stands still (`moves/exclusive_database_commits_twice.py`). A table of the engine's in the user's database would leave no doubt at all, but would show in every listing of its schema.
