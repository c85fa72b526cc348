# G60: a `Pool`'s functions began each chunk afresh

**How it showed.** With no fault, a counter, a cache or a random generator in a global started again with each chunk, unless the pool had an initialiser. So did a mutable default,
or a decorator's variable, in any pool. And a result gave the driver's class the attributes of the pool's process, and methods with a copy of its globals.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** As in [G6](G6-pool-initialiser.md): each pickle had its own copy of all those.

**Fix.** Every pool's process has one copy of each (`util/multiprocessing/scopes.py`). A class that a result takes back is filled in only by a reader that lacks it.
Ray's pool, unlike Python's, sees what the driver assigns between two maps, and programs rely on that. So a pool without an initialiser takes a name's value again if its digest is not
the one with which it last came.

**Test.** `tests/bugs/libraries/pool_forgets_between_chunks.py`.

**Cost.** What a function refers to is pickled and hashed once more for each chunk. Not measured. A process that is saved by pickles, as with a GPU, starts from the driver's values
again after a failure, as a new process of Python's pool would.
