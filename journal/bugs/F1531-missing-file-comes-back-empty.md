# F1531: a file that a recovery lacked came back empty

**How it showed.** An actor had opened a database that was on its machine before it. On another machine it answered from an empty one.

**Found by** the tester of the core.

**Cause.** A replay opened the path with the flags that create it.

**Fix.** Its logged uses are replayed, and its first new one fails with the file's name. The same goes for a file that is open as `a+`.

**Test.** `sqlite/missing_database_comes_back_empty.py`.
