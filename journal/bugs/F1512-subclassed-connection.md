# F1512: a SQLite connection of the user's own class committed twice

**Found by** a review of the worker's design.

**Cause.** One that was opened with `factory=`, or by calling the class, was left to cuts. A reader that removed the WAL spoilt the last.

**Fix.** A worker's `sqlite3.Connection` is the class that records, and its constructor is the one way in.

**Test.** `sqlite/subclassed_connection_commits_twice.py`.

**Tried.** To treat every connection as a native library's. Rows were committed twice in WAL mode, and 50 commits took 23 s.
