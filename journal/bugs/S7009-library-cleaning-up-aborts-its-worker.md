# S7009: library cleaning up aborts its worker

**Found by** a tester of 0.3.0. CRASH, with no fault: a worker aborts if a native library opens a file as one of its threads ends. The library keeps totals for each thread, and appends them to its log in the destructor of a pthread key. A task uses it from a thread pool. The worker aborts with "cannot access a Thread Local Storage value during or after destruction", at every retry, and the task fails. Right: it returns, as in plain Python (the control). `getenv`, `sysconf(_SC_NPROCESSORS_ONLN)` and opening a file to read do the same there, and the first two kill an actor too.

**Cause.** The hooks for `getenv` and for files reach `OWN_INPUT_LOG.with_borrow` (client/src/inputs/recorder.rs:108 and :146). That variable has a destructor, and panics once that has run. The panic cannot unwind. Only the hook for clocks allows for this, by `try_with`.

**Fix.** No thread's variable in the crates with hooks has a destructor, and clippy refuses one that does. See [the decision](../state-for-hooks.md).

**Test.** `tests/bugs/libraries/library_cleaning_up_aborts_its_worker.py`. `hooks_are_safe_wherever_a_library_calls.py` makes each kind of hooked call from each such place.
