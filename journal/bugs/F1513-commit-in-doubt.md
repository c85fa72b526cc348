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

**Tests.** `sqlite/equal_increment_hides_a_lost_commit.py`, `sqlite/commit_in_doubt_is_dropped.py`, and the three programs that use `sweeping.py`.

**Cost.** Four changes of an attribute and a query for each commit. Not timed.

**Tried.** To say "done" before the sync. The sweep with a power cut found the attribute on the disk without the WAL. To trust the change counter in exclusive locking mode, where it stands still (`sqlite/exclusive_database_commits_twice.py`). A table of the engine's in the user's database would leave no doubt at all, but would show in every listing of its schema.

## A proof

With a rollback journal, one system call commits: it removes the journal, empties it or clears its header. The net now has that call move the journal to a hidden name (`files/journals.rs`). That name is there just if the commit took effect, whatever others have done since (`sqlite/equal_increment_hides_a_commit_in_the_act.py`). It costs one more removal for each commit. The tester of this fix found that a death could leave the proof for good, so a replay now removes those of logged commits (`sqlite/commits_proof_is_left_in_the_folder.py`).

## A toggle

A WAL's commit is a store to shared memory, and another's equal change leaves the very same frames. Only something within the transaction can tell them apart. The one spare field that SQL can write is `default_cache_size`, and a nonce there would change every other connection's cache. But one bit is enough, since each commit settles the witnesses of others before it flips that, and no outside program touches it (`effects/sqlite/toggles.py`). The test is `sqlite/equal_increment_hides_a_commit_to_a_wal.py`.

**Cost.** One more page and five or six pragmas for each such commit. Not timed. Programs could see the bit, which is [F2700](F2700-commit-changes-the-cache-size.md).

It has been taken out, since it changed the user's database.

## Frames, and no guess

Equal rows may be another's, so they no longer count. Without them, every death inside a WAL's commit would raise, even for a file's only writer. But the frames of the two commits are not the same after all. Ours has had its pages written by `sqlite3_db_cacheflush`, so its commit is a further frame, for page 1. Any other has its pages in order, and marks the last.

The witness now has the number and the header of the last such frame, whose checksum covers all before it (`effects/sqlite/frames.py`). Other workers' commits have that shape too, so each settles the witnesses that it finds before it writes.

| The WAL has | Verdict |
|---|---|
| No commit beyond that frame, or another page or a commit in its place | Not made |
| That very frame, and then page 1 | Made |
| Another salt, or anything else | Unknown |

**Unknown raises `OutcomeUnknownError`.** A commit that changes nothing is simply made again.

**Given up** is the right answer where the WAL has been begun again or removed before the recovery, the transaction has spilled pages or written two files, a lone statement cannot be given a transaction, or the file system has no attributes. Two equal commits then leave the same files (`sqlite/commit_to_a_removed_wal_is_unknown.py`).
A hard link would keep a removed WAL, but not its index, and complete frames may never have been committed.

**Cost.** Two pragmas and three short reads for each such commit, in place of the toggle's page and a query of up to 16 rows. Not timed.

**A second reading** of the frames, at `5d9658f3`, killed a worker at each write, sync and attribute of a commit. It tried 17 shapes of transaction, alone and with an equal commit by a driver or a worker: 456 kills. Sixteen shapes were never lost or doubled, where 0.2.0 got 6 of 26 wrong for the plainest.
The one with a blob was doubled, as in 0.2.0 (F4302), and so was a commit after two deaths ([F4301](F4301-rebuilt-index-revives-a-commit.md)). A file's only writer got the error at 3 of 10 places if it connected for each call, where 0.2.0 was right.
Beside another writer, so did a few kills in a commit by `RELEASE`, or with FTS5 or `auto_vacuum`.

A second reading killed a worker at each system call of such a commit. A sole writer that connects for each call raised at 3 points of 10, since the index of a new WAL lacks its salt. That now comes from the WAL's own header, and all 10 are right.
It also found [F4301](F4301-rebuilt-index-revives-a-commit.md) and [F4302](F4302-commit-beside-a-blob.md).
