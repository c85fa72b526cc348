# C18: the driver died of SIGABRT as it exited

**How it showed.** A daemon thread was unpickling in `get` when the script ended: "FATAL: exception not rethrown".

**Found by** the audit of `d39d859`.

**Cause.** Python ends such a thread by unwinding it, and a Rust frame lay under `pickle.loads`.

**Fix.** `pickle.loads` is called from Python, and the methods of a ref that run Python are written in Python.

**Tests.** `tests/bugs/client/driver_aborts_at_exit.py`.

**Cost.** One more Python call for each small value. Not measured.

A daemon thread that was submitting generators still aborted seven times in eight, since Rust makes each `ObjectRefGenerator`. Such a thread
now stays where it is: `tests/bugs/client/driver_aborts_amid_generators.py`.
