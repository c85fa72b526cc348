# K7706: pickled connection opens another database

**Found by** a tester. LOST commits, in silence. One ordinary fault: a node dies. A pickled actor connects to SQLite by a relative URI ("file:results.db"), and later changes its working folder. After a restore its connection is to a new database in the later folder. The earlier rows are gone from its answers, and new ones never reach the real database. Right: the same database. The control kills nothing.

**Cause.** `_connect` (_worker/checkpoint/pickle/databases.py) checks that the saved absolute path exists, but with `uri=True` connects by the user's own string.

**Fix.** It connects to the path that SQLite itself gave, with the options of the user's URI.

**Test.** `tests/bugs/pickles/pickled_connection_opens_another_database.py`.
