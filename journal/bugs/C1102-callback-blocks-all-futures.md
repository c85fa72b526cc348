# C1102: a callback that waited for another pool's future stopped all futures

**How it showed.** `Executor.map` fed `joblib.Parallel`, and the driver hung.

**Found by** the tester of the clients.

**Cause.** One thread completed all futures and ran their callbacks. joblib reads its input in one.

**Fix.** In a driver each `Executor` and `Pool` has a thread for its callbacks, as Python's have. A worker keeps the single thread, whose order a replay repeats. Beside that, an error in the input of `imap` now comes after the results before it.

**Test.** `libraries/joblib_over_executor_hangs_all_futures.py`.

**Cost.** A thread is started for each burst of results. Not measured.
