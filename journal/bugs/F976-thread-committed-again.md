# F976: a library's thread committed a row to SQLite twice

**How it showed.** An actor's calls each added a row by aiosqlite, and a line to a log. After twelve deaths the log seemed to lack four lines.

**Found by** programs on real libraries, under kills.

**A wrong guess** was that the lines had been lost as the log was rebuilt. A trace of each append showed them all. The table had four rows twice.

**Cause.** The thread had no input log, so its statements were not recorded. But they ran inside a shim, so no cut went ahead of their writes either.

**Fix.** Such a thread's commit has a cut before it and another after it. A process that is restored from the first [renews its connection](F480-native-change-ahead-of-the-log.md), and settles the commit as a replay would. With no cut, the repeat is warned of.

**Test.** `librarys_thread_commits_again.py`. The program with aiosqlite was exact through twelve deaths, in one run.

**Cost.** Two cuts for each such commit. Not timed.
