# F1510: a SQLite table that was called `temp` got every row twice

**Found by** the tester of assumptions.

**Cause.** Patterns told temporary tables by their names, and a replay runs the statements on those again. They also took `WITH ... UPDATE` for a read.

**Fix.** SQLite's authorizer says what a statement writes, and in which database (`effects/sqlite/accesses.py`).

**Tests.** `table_named_temp_is_filled_twice.py` and `connections_private_state_comes_back.py`, in `assumptions`.

**Tried.** The authorizer alone. It is not asked about the source of `insert into a select * from b`, so the statement's program is searched for that too.
And a text that had been explained before was not prepared again, so a replay left out the second of two like transactions. Each now has a number.
