# R7159: collected executor kills a recovered actor

**Found by** a tester of 0.3.0. LOST actor; one death. An actor makes a loader for each episode. The loader has a `ThreadPoolExecutor` and a bound method of its own, so the collector frees it. The recovery ends in `ActorDiedError`: "a thread of its executor waited where it had not before". Right: it goes on with its state.

**Cause, from reading.** As the collector frees an executor, `weakref_cb` wakes its threads, which take turns and end. A replay collects at other moments. concurrency/finalizing.py:48 makes that an escape only if `process.actor is None`, so an actor has no output snapshot to fall back on.

**Fix.** None yet. The tester proposed: drop that condition. Or let a replay wake such a thread when the log says that it had woken.

**Test.** `tests/bugs/concurrency/collected_executor_kills_a_recovered_actor.py`.
