# C1101: an `Executor` dropped its waiting calls at exit

**How it showed.** A script submitted 40 calls and ended. Six ran, and it exited with 0.

**Found by** the tester of the clients.

**Cause.** Nothing waited for the calls that were not yet tasks.

**Fix.** The exit waits for every executor, where it does for Python's own. `shutdown()` on a cluster waits until the waiting calls are saved. After a Ctrl-C it does not, and their futures raise `SessionLost`. At first any exception had that effect, until a tester pointed out that nobody need read those futures.

**Test.** `libraries/executor_drops_calls_at_exit.py`. `tests/test_leaving.py`.

**Cost.** Those waits.

**Rejected.** Submitting all waiting calls at once needs no wait, but breaks `max_workers`.

**Missed at first,** and found by review of the fix: on a private node, calls that an exit handler made were dropped. Executors are now waited for again after the handlers (`libraries/executor_in_exit_handler_drops_calls.py`).
