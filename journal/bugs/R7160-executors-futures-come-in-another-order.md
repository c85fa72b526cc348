# R7160: executors futures come in another order

**Found by** a tester of 0.3.0. LOST actor; one death. A plain actor with an idle thread gathers the results of `upwell.util.executor.Executor` by `concurrent.futures.wait`. Its recovery ends in `ActorDiedError`: "its reply was different". Right: a set comes in the same order in a replay, as it does without that thread (`--no-thread`).

**Cause, from reading.** With turns a future is hashed by its address (concurrency/blocking.py:179), unless the user's own code made it. `Executor.submit` numbers its futures only if the actor's calls overlap (util/executor.py:97). A submitted script with a thread has the same code, and so has any library's future.

**Fix.** None yet. The tester proposed: fall back on `object.__hash__`, as for first_thread_changes_the_hash_of_futures.py.

**Test.** `tests/bugs/concurrency/executors_futures_come_in_another_order.py`.
