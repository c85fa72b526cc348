# G155: an actor that had used joblib with Upwell's backend died in its replay

**How it showed.** After `GridSearchCV(n_jobs=2)` and one death, its fifth call to `joblib_batch` was different.

**Found by** programs written to test the Python API.

**Cause.** joblib makes each later batch as an earlier one ends, and sizes it by how long those took. That was on the futures' thread, where nothing is recorded.

**Fix.** In a worker, the caller's own thread waits for the batches, each time that joblib looks for a result (`util/joblib/ray_backend.py`). So their order and joblib's clock are recorded.

**Test.** `tests/bugs/libraries/actor_that_used_joblib_dies.py`.

**Cost.** In a worker or a submitted script, a `Parallel` that returns a generator starts new batches only while that is being read. Not measured.
