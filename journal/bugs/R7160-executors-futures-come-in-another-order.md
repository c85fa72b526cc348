# R7160: executors futures come in another order

**Found by** a tester of 0.3.0. LOST actor; one death. A plain actor with an idle thread gathers the results of `upwell.util.executor.Executor` by `concurrent.futures.wait`. Its recovery ends in `ActorDiedError`: "its reply was different". Right: a set comes in the same order in a replay, as it does without that thread (`--no-thread`).

**Cause.** With turns a future is hashed by its address (concurrency/blocking.py:179), unless the user's own code made it. `Executor.submit` numbers its futures only if the actor's calls overlap (util/executor.py:97). A submitted script with a thread has the same code, and so has any library's future.

**Fix.** Such a future is hashed by a number, as any plain object is. The tester proposed `object.__hash__`, but that gives an address for a class with a `__hash__` of its own, so the native half has `hash_by_number`. The user's own futures keep their former hashes, which older logs and pickles rest on.

**Test.** `tests/bugs/concurrency/executors_futures_come_in_another_order.py`.
