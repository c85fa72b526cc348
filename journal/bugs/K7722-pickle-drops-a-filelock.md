# K7722: pickle drops a filelock

**Found by** a tester. LOST lock, in silence. One ordinary fault: a node dies. A pickled actor holds a `filelock.FileLock`. It comes back believing that it holds it, and another process is let in. Right: it has the lock, or the pickle is refused. The control kills nothing.

**Fix.** K7704's fix saw only files that are objects. A pickle is now refused while any other descriptor has a `flock`, so the actor is replayed.

**Test.** `tests/bugs/pickles/pickle_drops_a_filelock.py`.
