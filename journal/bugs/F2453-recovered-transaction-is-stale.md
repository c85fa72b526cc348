# F2453: a recovered transaction undid another's commit

**Found** during the work on [F2452](F2452-restored-database.md).

**How it showed.** A task read a counter after `begin immediate`, and was killed. The driver, which had been waiting for the lock, added 10. The replay was given the logged value, and wrote 1 over the 10, with a warning. An actor died instead.

**Cause.** Locks die with their process, and the transaction's reads outlived them in the log.

**Fix.** Each entry names its transaction. If one comes out differently when it is run again, the log is told that its entries are void, and the step is replayed once more without them (`effects/sqlite/conflicts.py`). Calls and replies that rested on the old rows count as a divergence. Writes to files that did are not compared, so the driver is warned.

**Test.** `sqlite/recovered_transaction_undoes_anothers_commit.py`.

The tester of this fix found that a transaction which had only read could no longer commit (`sqlite/read_transaction_is_taken_for_a_conflict.py`). Only one that has changed something is now refused, and a mere reader of a WAL keeps its old rows. A converter's or a function's result also passed for another's change (`sqlite/lone_transaction_is_rolled_back.py`). There is now no conflict if the file is known to have the same version.

**Cost.** Some forty bytes for each logged statement, a look at the file's version for each transaction, and a second replay after such a conflict.

**Still open** is a transaction that began in an earlier call, or before the snapshot from which its process goes on. The code has the old rows, and cannot go back. Its commit now raises and rolls back, so the other's commit stays and the actor lives (`sqlite/transaction_over_two_calls_is_rolled_back.py`). Only a lock that outlasts its holder would avoid that, and SQLite in a driver or an outside program would not know of one.

## What it had written to files

Those kept the old values, while the database and the result had the new. Now the checksums of writes, and the names of changed files, are logged while a transaction is open. One that is run afresh raises at the first that differs (`replay/open_transactions.py`, `sqlite/file_keeps_a_row_that_was_rolled_back.py`).
To raise for any write at all was rejected: most, such as a PID or a heartbeat, rest on no row.

## Omissions, commands and requests

Commands, `multiprocessing` children, requests that may change something, conversations and other databases' commits are logged in their order too. The second run raises ahead of the first that differs. As its transaction ends, ahead of a commit, it raises if the log has any of those left, or any write. A command that had left nothing, such as `echo`, may differ or be left out.
The first try looked only at commits, rollbacks and `close`. A connection that is merely dropped is in a cycle with its cache of statements, and outlived its task, so the step's end looks too. The tests are in `tests/recovery/test_fresh_transactions.py`.

A second reading found that `echo 0 > out` had passed for harmless, since it would not show twice, and that forks were not compared. Both are mended.

## Native writes, and concurrent calls

While a transaction is open, each change that native code makes to a file is logged too, with a checksum of its path or bytes (`files/transactions.rs`). The second run raises ahead of its commit if one differs or is left out. The first form had only paths, and let other bytes pass. A concurrent actor's call now looks at its end for the connections that it has dropped, and leaves those of other calls alone.

An ordinary snapshot that a replay takes inside the transaction also keeps it from going back. Its commit then raises.
