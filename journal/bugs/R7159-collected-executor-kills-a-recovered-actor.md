# R7159: collected executor kills a recovered actor

**Found by** a tester of 0.3.0. LOST actor; one death. An actor makes a loader for each episode. The loader has a `ThreadPoolExecutor` and a bound method of its own, so the collector frees it. The recovery ends in `ActorDiedError`: "a thread of its executor waited where it had not before". Right: it goes on with its state.

**Cause.** As the collector frees an executor, `weakref_cb` wakes its threads, which take turns and end. A replay collects at other moments. concurrency/finalizing.py:48 makes that an escape only if `process.actor is None`, so an actor has no output snapshot to fall back on.

**Fix.** Whatever Python code the collector runs is an escape, unless it is the engine's own, or only takes an object out of asyncio's or the engine's weak tables. An actor that leaves executors to the collector has output snapshots for a while after each. See [the decision](../escapes-by-default.md).

**Test.** `tests/bugs/concurrency/collected_executor_kills_a_recovered_actor.py`.
