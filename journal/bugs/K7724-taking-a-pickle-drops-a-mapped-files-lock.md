# K7724: taking a pickle drops a mapped files lock

**Found by** a tester. LOST lock, in silence, with no fault. A pickled actor takes `lockf` on a data file, and maps it to read. The first pickle opens and closes that file, which gives up the live actor's lock. The control does not map it.

**Fix.** The pickle opened and closed the file, which gives up a `lockf`. It now reads by the descriptor that the map keeps.

**Test.** `tests/bugs/pickles/taking_a_pickle_drops_a_mapped_files_lock.py`.
