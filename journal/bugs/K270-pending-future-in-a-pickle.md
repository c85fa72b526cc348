# K270: a pending `ref.future()` in a pickle was never completed

**How it showed.** A plain actor kept `load.remote().future()` between calls, and was pickled while that was pending. After its node died, `result()` waited for ever, and so did every later call.

**Found by** a tester of the core's promises.

**Cause.** The pickle held the future, but not that the process was waiting for its ref.

**Fix.** It lists the futures that are pending, each with its ref and callbacks, and a restored actor waits for them again (`_futures.py`).

**Test.** `tests/bugs/checkpoints/pending_future_in_a_pickle.py`.

**Cost.** An actor has no pickle while a pending future has a callback that cannot be pickled. That callback used to be lost.
