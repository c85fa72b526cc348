# R1115: two stand-ins differed from their originals

**How it showed.** In a task `os.execve` was not in `os.supports_fd`, and a connection's class was not `sqlite3.Connection`.

**Found by** the tester who used outside material.

**Cause.** Only some shims joined those sets, and the class was a subclass.

**Fix.** `sites.replace` fills the sets for every shim, and a worker's `sqlite3.Connection` is the recording class.

**Test.** `replay/replaced_functions_differ.py`.

**Cost.** None.

**Also tried.** 59 of Python's own tests of executors, pools and queues ran against ours, and 48 passed. Five could not be set up. The others want `Queue.join`, a private name, a `ResourceWarning`, another error for what cannot be pickled, and the bare cause in `error_callback`.
