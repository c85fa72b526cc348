# C1100: work went to a new private node, and never ran

**How it showed.** A `logging` handler submitted a task at exit, and got an ID. An `Executor` with waiting calls started a private node after `shutdown()`, on which the rest of the program then ran. The tasks of a spawned child lacked its parent's `runtime_env`.

**Found by** the tester of the clients.

**Cause.** First use called a bare `init()`, whatever the program had been connected to. Our exit handler ran before all that had been registered before Upwell was imported.

**Fix.** The session ends after the last exit handler, when Python lets go of them, and later use raises `SessionLost`. First use after `shutdown()` repeats the last `init` that named a cluster. Our own threads never connect. Every kind of `multiprocessing` child, of a driver or of a task, gets one description of its parent's program (`_core/inherited_context.py`).

**Test.** `client/task_submitted_at_exit_is_lost.py`, `libraries/executor_starts_private_node_after_shutdown.py`, `environments/spawned_child_loses_runtime_env.py`. `tests/test_leaving.py`.

**Cost.** A program that wants a private node after a cluster must ask for it.
