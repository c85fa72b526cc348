# S7203: an absent driver's actor was suspended while its threads worked

**Found by** a tester. HANG and ERROR, with one death. After a script's machine had died, its producer and its server were suspended under the tasks that needed them.

**Cause.** An actor counted as idle when it had no call open, and only a call wakes it.

**Fix.** An actor that has threads or coroutines, and holds no resources, is not suspended: that would free nothing.

**Still open.** One that holds resources still is (`tests/bugs/jobs/dead_scripts_server_with_a_core_is_suspended.py`). It should be only once its room is wanted, which has not been tried.

**Test.** `tests/bugs/jobs/dead_scripts_busy_actor_is_suspended.py`.
