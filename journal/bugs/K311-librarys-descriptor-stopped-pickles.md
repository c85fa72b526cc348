# K311: a library's descriptor and a small number in a cleanup stopped an actor's pickles

**How it showed.** An actor had a SQLite database open, and gave `atexit` a number that happened to be that file's. It had no pickle.

**Found** while checking the fix of [K256](K256-number-in-a-cleanup.md).

**Cause.** That fix left out only the descriptors that Python's file objects own.

**Fix.** The number of a pipe, a socket or a native library's file counts only if the cleanup is not a Python function, or names `os`, `fcntl` or `close` (`_worker/checkpoints/cleanups.py`).

**Test.** `pickles/small_number_stops_pickles.py`.

**Cost.** A cleanup that closes a pipe only through another function is not seen, which is among K4's limits. One that names `os`, and has such a number by chance, still stops the pickles.
