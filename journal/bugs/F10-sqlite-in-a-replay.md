# F10: a replay ran its SQLite statements again

**How it showed.** Two tasks claimed jobs from a table. After a death four of 120 were never reported. Two that counted in a `diskcache` reported 148 totals for 120.

**Found by** [the fifth audit of ordinary programs](../audits.md#ordinary-programs).

**Cause.** SQLite reads and writes in C, so nothing was recorded. Only an actor's answered calls were safe, by a checkpoint with each reply.

**Fix.** Each statement to a file is a request, and is logged with its rows (`_worker/inputs/statements.py`). A replay runs only those whose effect died with the
connection: pragmas, temporary tables, and the transaction that was open. A commit is saved as begun. If the attempt died in the act, the transaction is run again, and
is taken to have been committed if it comes out otherwise than it did, as an insert then does.

Emptying a temporary database for the replay was tried first. It served no database that others could see.

**Tests.** `tests/recovery/test_databases.py`.

**Cost.** Two saves for a commit, and one for a statement that commits by itself. Rows are fetched a megabyte ahead.

A connection that is made with a `factory` of its own is not recorded, and counts as [native code](F13-native-readers.md).

**Temporary tables.** One that was filled from the file's own tables was filled again from what those held by then, in silence (`tests/bugs/sqlite/temporary_table_is_filled_from_later_rows.py`).
A statement that copies to one is now logged with the rows that it added, or else the whole table, and a replay puts those back (`temporary_tables.py`). That stops at a million rows for a
connection, and does not cover a database that is attached in memory. The values were first logged by SQLite's `quote`, so a replay failed on an infinity, and cut a text at a NUL.

**What no engine can give.** A death in the act of committing leaves no sign of who made a change. An update whose outcome is the same a second time, or a statement that commits by
itself, may then be made twice. A transaction that a third party has overtaken is taken to be committed, and the user is told.

**A commit that the file does not settle,** which is an update or a statement that commits by itself, is treated as [what was under way](../unknown-outcomes.md). The latter now waits for two saves. Only it has a test, in `test_unknown_outcomes.py`.
