# K7704: pickle drops its file lock

**Found by** a tester. LOST lock, in silence. One ordinary fault: a node dies. An actor with `checkpoint="pickle"` takes `flock` (with `--lockf`, `lockf`) on a file in its constructor, so that it is the only writer of a run's folder. checkpoints.md tells an actor with "a file lock held by Python" to "ask for pickles". After its node's death it is restored from its pickle, with the file open and no lock, for the rest of its life. Nothing warns. A second writer is then let in. Right: it has the lock again, as after a replay, or such a pickle is refused. The control kills nothing.

**Cause.** `reduce_binary` (_worker/checkpoint/pickle/files.py) saves a path, flags and a position, and never looks at locks.

**Fix.** A pickle lists the locks that the kernel shows for each of its files, and a restore takes them again as its last step. It waits if another process has one by then, as a replay does.

**Test.** `tests/bugs/pickles/pickle_drops_its_file_lock.py`.
