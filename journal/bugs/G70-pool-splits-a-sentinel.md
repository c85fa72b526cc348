# G70: a `Pool`'s process had two copies of one object

**How it showed.** With no fault, `default is MISSING` was false in a function whose default was `MISSING`, if an earlier function or the initialiser had used that global. So was `TABLE[key] is MISSING`. And a function
that was read from the store had the globals with which an earlier one had come. Python and Ray agree on all of these.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** [G6](G6-pool-initialiser.md) and [G60](G60-pool-forgets-between-chunks.md) keep each name's first value. What came later referred to its own pickle's copy.

**Fix.** The pickler's memo shows which objects the values of a chunk share. In a pool without an initialiser, a chunk that would join values from different chunks by such an object starts afresh, as every chunk does in Ray.
What its own code loads is left as it was pickled. A pool with an initialiser cannot start afresh, so its new globals and defaults are copied to refer to the objects that it has.

**Test.** `tests/bugs/libraries/pool_splits_a_sentinel.py`.

**Cost.** The mapped function is pickled once more for each chunk. With an initialiser, so are the globals of a chunk that brings a new name. Not measured.

## With an initialiser

Two globals that share an object stayed apart if each first came without the other. So what an initialiser put in `CACHE` was not in `SETTINGS["cache"]`. Nor did the copying reach a closure's variables, or a built-in method
such as `CACHE.get`.

Only the driver can see that two objects are one. It now gives a label to each object in a global, a named function or a class's attribute, and sends the labels along when a process first gets that name
(`util/multiprocessing/labels.py`). The copying is by a pickle, and takes in closures. Sixteen functions, mapped in fifteen orders, then gave what the standard library's pool gives. Fourteen of them had not.

**Test.** `tests/bugs/libraries/pool_with_initializer_splits_a_sentinel.py`.

**Cost.** Only with an initialiser: the driver pickles the function once more for each chunk, and each global twice more in all, and keeps what it has labelled for as long as the pool. With a global of 50,000 rows a first map took 2.2 s
for 1.6 s, and 3,000 small chunks 3.1 s as before (*measured* once, at a load of 90).
