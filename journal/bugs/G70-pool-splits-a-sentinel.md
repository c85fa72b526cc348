# G70: a `Pool`'s process had two copies of one object

**How it showed.** With no fault, `default is MISSING` was false in a function whose default was `MISSING`, if an earlier function or the initialiser had used that global. So was `TABLE[key] is MISSING`. And a function
that was read from the store had the globals with which an earlier one had come. Python and Ray agree on all of these.

**Cause.** [G6](G6-pool-initialiser.md) and [G60](G60-pool-forgets-between-chunks.md) keep each name's first value. What came later referred to its own pickle's copy.

**Fix.** The pickler's memo shows which objects the values of a chunk share. In a pool without an initialiser, a chunk that would join values from different chunks by such an object starts afresh, as every chunk does in Ray.
What its own code loads is left as it was pickled. A pool with an initialiser cannot start afresh, so its new globals and defaults are copied to refer to the objects that it has.

**Test.** `tests/bugs/extras/pool_splits_a_sentinel.py`.

**Cost.** The mapped function is pickled once more for each chunk. With an initialiser, so are the globals of a chunk that brings a new name. Not measured.

## Still open

With an initialiser, two globals that share an object stay apart if each first came without the other: `pool_with_initializer_splits_a_sentinel.py`. The copying does not help, since nothing showed that they were one
until both were in use, and either may be held by what the initialiser has set. Nor does it reach a closure's variables.
