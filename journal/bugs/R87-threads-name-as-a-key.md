# R87: a replay's work used what belonged to another thread

**How it showed.** A pool's initializer kept a buffer under each thread's name. In a replay the work raised `KeyError`. With buffers made on first use, two pieces of work filled one at the same time.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** For [R2](R2-calls-applied-twice.md), a piece of work is told the name of the thread that it first had. A replay may not have started that thread, or may be running another piece there.

**Fix.** A pool with an initializer tells the true names. In any other, a piece that asks waits until no other has that name, for 10 s at most (`_worker/inputs/thread_names.py`).

That left what only its own thread may use, such as a SQLite connection (`connection_under_a_threads_name_is_refused.py`). So a task is now told the truth, and has [cuts in reserve](../reserve-cuts.md) in case its calls
are tagged with the name. A script has no cuts, and is told the old name as before.

**Test.** `test_what_is_kept_under_a_threads_name_serves_one_piece_of_work_at_a_time`.
