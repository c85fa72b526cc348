# K7710: pickle of a deserialized database does not load

**Found by** a tester. LOST actor. One ordinary fault: a node dies. A pickled actor loads a database into memory by `connect(":memory:")` and `deserialize`. Its pickles are taken with no warning, and hold none of the rows. After a death it is dead for good: "the database x is not on this machine". `vfs=memdb` is alike. Right: it goes on with its rows. The control kills nothing.

**Cause.** `reduce_connection` (_worker/checkpoint/pickle/databases.py) takes any name in `pragma database_list` for a file, and SQLite calls a deserialized database "x".

**Fix.** Only a full path, with no `vfs=memdb`, is a file. A deserialized database is saved whole, and a pickle with a shared one in memory is refused.

**Test.** `tests/bugs/pickles/pickle_of_a_deserialized_database_does_not_load.py`.
