# R131: an actor that had used joblib's own processes died in its replay

**How it showed.** After `cross_val_score(..., n_jobs=2)` and one death, its reply had other scores. A task returned other values than it had sent.

**Found by** programs written to test the Python API.

**Cause.** Only the standard library's pools were recorded. joblib has its own, whose processes have other seeds and clocks in a replay. And whichever thread heard of a result drew the next piece from the caller's generator.

**Fix.** The list of results is one input, since joblib sizes its batches by the clock (`_worker/inputs/parallel.py`). A replay does the work again and is given that list. The pieces are drawn on one branch.
Results that come by a generator, have over 32 MB or cannot be pickled are [noise](R8-actor-dies-of-its-replay.md#what-cannot-be-recorded-is-noticed) instead, and share its limits.

**Test.** `tests/bugs/libraries/actor_that_used_loky_dies.py`.

**Cost.** The results are pickled once more, and kept. Not measured. What the pieces write to files is written again.
