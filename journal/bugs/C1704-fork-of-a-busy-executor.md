# C1704: the forked child of a busy executor hung

**Found by** the tester of the clients.

**Cause.** The child counted its parent's calls as running, and never heard of their ends.

**Fix.** After a fork each executor forgets them, and so do the threads for callbacks.

**Test.** `tests/bugs/libraries/forked_child_of_busy_executor_hangs.py`.
