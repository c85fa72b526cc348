# F60: a process that a threaded actor forked ended with status 1

**How it showed.** With no fault, a `multiprocessing.Process` that a call of a threaded actor started did its work, and then had an `exitcode` of 1.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Such a call runs on an executor's thread. As the child ended, Python joined each of those, and one of them was the child's own.

**Fix.** A child forgets its parent's executors (`_worker/overlap/threads.py`), as it does in later versions of Python.

**Test.** `test_a_process_that_a_threaded_actor_forks_ends_well`.
