# F2451: a statement behind a byte-order mark passed for a read

**Found by** a tester, as a lead, and reproduced during the fix.

**How it showed.** A replay left out such a pragma or temporary table. Beside it, `text_factory=int` raised in the engine's own queries.

**Cause.** SQLite passes over byte-order marks and semicolons ahead of a statement, and takes a pragma's name in quotes. Our patterns did not.

**Fix.** They do. Python's own test for the statements that begin a transaction has a pattern of its own. A user's `text_factory` is not given the texts of the engine's queries.

**Test.** `sqlite/unusual_sql_is_misread.py`.
