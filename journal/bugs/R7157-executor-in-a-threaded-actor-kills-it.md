# R7157: executor in a threaded actor kills it

**Found by** a tester of 0.3.0. LOST actor; one death. A threaded actor's calls hand work to its `ThreadPoolExecutor`, and some are waiting for that as its node dies. The recovery ends in `ActorDiedError`: "one of its threads was not started", or "waited where it had not before". Right: all are answered.

**Cause.** The engine hands out calls by executors of its own (concurrency/threads.py:61), and so takes `_global_shutdown_lock` outside the turns. A replay is given its calls in a burst, so the user's `submit` finds that lock held where the first run did not. In its last recorded turn it then blocks (logical_threads.py:394), though the log's next turn is of the thread that it had gone on to start.

**Fix.** The threads that run calls are plain ones, each with a queue, and keep their names. Any lock that the program shares with a thread that takes no turns is now an escape, so the next such lock costs only time. See [the decision](../escapes-by-default.md). The tester also proposed that a thread in its last turn should never block. That would be wrong: the log does not say where a turn ended, and most last turns did end in a wait.

**Test.** `tests/bugs/concurrency/executor_in_a_threaded_actor_kills_it.py`.
