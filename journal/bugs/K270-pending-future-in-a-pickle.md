# K270: a pending `ref.future()` in a pickle was never completed

**How it showed.** A plain actor kept `load.remote().future()` between calls, and was pickled while that was pending. After its node died, `result()` waited for ever, and so did every later call.

**Found by** programs written to test the core's promises.

**Cause.** The pickle held the future, but not that the process was waiting for its ref.

**Fix.** A pending future carries its ref, and a restored actor waits for that again (`_futures.py`).

**Test.** `tests/bugs/pickles/pending_future_in_a_pickle.py`.

**Cost.** One small object for each pending future. Not measured.

**What stayed open.** The callback of a future that the actor has not kept is lost: `tests/bugs/concurrency/callback_of_a_future_that_is_not_kept.py`.
To pickle every pending future was tried. That program was then right, but it caused [K285](K285-futures-were-pickled-unasked.md).

**Second fix.** Each pending future that has a callback goes into the pickle, unless the actor restores itself, or the callback only wakes a coroutine. Those two exceptions are the programs of K285.
If a callback cannot be pickled there is no pickle just then. To refuse whenever one is pending was not built, since a prefetcher always has one.
