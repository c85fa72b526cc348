# G333: a pool with an initialiser was slow to map a closure over a table

**How it showed.** With no fault, two maps of a closure over 100,000 rows took 14 s, where they had taken 2.3 s.

**Found by** programs written to test recent fixes to the Python API.

**Cause.** Since [G70](G70-pool-splits-a-sentinel.md), each chunk sorted all the objects in a closure and ran Python code for each, to see whether the process already had one of them.

**Fix.** It looks up only those that the process has. The whole list is made if one is found (`util/multiprocessing/scopes.py`).

**Test.** `tests/bugs/libraries/pool_looks_at_every_captured_row.py` counts calls, and not seconds.

**Cost.** G70's two further pickles of each chunk's function remain. Those maps now take 6.6 s for 14.6 s, and 3.0 s with a `functools.partial` of the same table (*measured* once, at a load of about 30).
A closure that does share an object with a global is pickled once more than before.
