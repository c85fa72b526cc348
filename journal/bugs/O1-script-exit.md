# O1: a submitted script ended without Python's exit

Its files were not flushed, and its threads and `atexit` handlers never ran, since its result was saved as soon as `exec`
returned.

**Found by** the audit of `d39d859`.

The interpreter is now really finalised, and C's exit handlers are run. The step is then finished from Rust
(`crates/python/src/script/mod.rs`), with the status and the last of the output. Until then the script is an actor's call, and is
recovered as before. Its `sys.excepthook` is called, and `shutdown()` makes `is_initialized()` false.

Running the script in a child process was considered. It would have lost the session, and with it replays and savepoints. A first
version aborted when Python ended a daemon thread under a frame of Rust, so such a thread now stays where it is.

Tests: `submit_loses_unflushed_file.py` and `submit_skips_threads_and_atexit.py` in `tests/bugs`. `tests/test_jobs.py`
compares fifteen kinds of ending with those under `python`, and closes a gzip file.

Cost: no savepoint is taken while the interpreter ends. Speed was not measured.
