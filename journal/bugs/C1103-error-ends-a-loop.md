# C1103: a task's `StopIteration` cut a list of results short

**How it showed.** `list(map(get, refs))` gave two results of five, and no error.

**Found by** the tester who used outside material.

**Cause.** What `get` raised was an instance of its cause's class, even if Python takes that class for a signal.

**Fix.** `StopIteration`, `StopAsyncIteration`, `GeneratorExit` and `asyncio.CancelledError` are only the `cause` of a plain `RayTaskError`.

**Test.** `client/stop_iteration_cuts_results_short.py`. `tests/test_errors.py`.

**Cost.** `except StopIteration` around `get` no longer catches it, as it does on Ray.

**Rejected.** Looking whether the caller's code names the class would keep such programs, but is a guess.

**Missed at first,** and found by review of the fix: a chunk of `Executor.map` took the error for its own end (`libraries/chunked_map_drops_results.py`).
