# R87: a replay's work used what belonged to another thread

**How it showed.** A pool's initializer kept a buffer under each thread's name. In a replay the work raised `KeyError`. With buffers made on first use, two pieces of work filled one at the same time.

**Found by** somebody who is not recorded, during the work on these fixes.

**Cause.** For [R2](R2-calls-applied-twice.md), a piece of work is told the name of the thread that it first had. A replay may not have started that thread, or may be running another piece there.

**Fix.** A pool with an initializer tells the true names. In any other, a piece that asks waits until no other has that name, for 10 s at most (`_worker/inputs/thread_names.py`).

**Still open.** If a pool has an initializer, calls that are tagged with its threads' names differ in a replay, as under R2. And what only the thread that made it may use, such as a SQLite connection, belongs in a `threading.local` and not under a name: `tests/bugs/reruns/connection_under_a_threads_name_is_refused.py`.
To run each piece on the thread that has its name has not been tried.

**Test.** `test_what_is_kept_under_a_threads_name_serves_one_piece_of_work_at_a_time`.
