# G173: `Pool.join()` dropped the work of an `imap` that nobody read

**How it showed.** `imap_unordered`, `close` and `join` ran one call of ten, in silence. Python's own pool runs them all.

**Found by** a tester of the Python API.

**Cause.** A chunk was submitted only when the reader had taken another.

**Fix.** `join` submits the rest, and waits for it. The results can still be read afterwards.

**Test.** `test_joining_a_pool_waits_for_the_maps_that_nobody_has_read`, in `tests/test_pools.py`.

**Cost.** As with Python's own pool, `join` never returns if such a map is endless. `terminate` ends one.
