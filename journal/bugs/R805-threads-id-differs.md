# R805: a library's thread ID differs on the next node

**How it showed.** An actor with an Optuna journal died in its replay after its node's death, and a task raised `AttributeError`.

**Found by** [the workloads on real libraries](../library-workloads.md), as `OptunaJournal-actor-storm`.

**Cause.** Optuna knows its own lines by `threading.get_ident()`. That is an address, so it is the same after a restore, but not in a replay on another node. It was neither recorded nor noise.

**Fix.** A job is saved when the user's code or a package first asks for one of a thread's IDs, once for each thread (`_worker/inputs/thread_ids.py`). Every later recovery then begins from an image, in which
the thread [has the same ones](L7-stored-process.md). A call whose result is only compared does not count, nor does one that is handed to `pthread_kill`: a savepoint there came behind the marker by which a task meant to get past its crash.

**Given up.** To record the ID would hand a stale address to `pthread_kill` and `PyThreadState_SetAsyncExc`. To make it the same everywhere would take turning off the randomisation of addresses, which Docker refuses.
To search inputs for it would miss a hash of it. To note it as noise is too late, since an append is logged with no savepoint ahead of it.

**Tests.** `threads_id_differs_on_the_next_node.py`, and `tests/recovery/test_ids.py`.

**Cost.** A savepoint in each task that asks, as Loguru does, and one in an actor's life for each thread.
