# C18: the driver died of SIGABRT as it exited

**How it showed.** A daemon thread was unpickling in `get` when the script ended: "FATAL: exception not rethrown".

**Cause.** Python ends such a thread by unwinding it, and a Rust frame lay under `pickle.loads`.

**Fix.** `pickle.loads` is called from Python, and the methods of a ref that run Python are written in Python.

**Tests.** `tests/bugs/calls/driver_aborts_at_exit.py`.

**Cost.** One more Python call for each small value. Not measured.

**What is left.** Submitting a generator still calls the few lines of `ObjectRefGenerator.__init__` from Rust.
