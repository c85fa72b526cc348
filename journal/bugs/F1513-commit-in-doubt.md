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

## A proof

With a rollback journal, one system call commits: it removes the journal, empties it or clears its header. The net now has that call move the journal to a hidden name (`files/journals.rs`). That name is there just if the commit took effect, whatever others have done since (`moves/equal_increment_hides_a_commit_in_the_act.py`). It costs one more removal for each commit. The tester of this fix found that a death could leave the proof for good, so a replay now removes those of logged commits (`moves/commits_proof_is_left_in_the_folder.py`).

## A toggle

A WAL's commit is a store to shared memory, and another's equal change leaves the very same frames. Only something within the transaction can tell them apart. The one spare field that SQL can write is `default_cache_size`, and a nonce there would change every other connection's cache. But one bit is enough, since each commit settles the witnesses of others before it flips that, and no outside program touches it (`effects/sqlite/toggles.py`). The test is `moves/equal_increment_hides_a_commit_to_a_wal.py`.

**Cost.** One more page and five or six pragmas for each such commit. Not timed. Programs could see the bit, which is [F2700](F2700-commit-changes-the-cache-size.md).

**Still open** are connections with attached databases (`moves/equal_increment_hides_a_commit_to_two_files.py`), statements that cannot be given a transaction, and a SQLite that was built without that pragma.
