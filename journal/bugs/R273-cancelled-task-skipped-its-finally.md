# R273: a task that was cancelled as its node died never ran its `finally`

**How it showed.** It had taken a lease from an actor, and so never gave that back.

**Found by** a tester of the core's promises.

**Cause.** A cancelled task was not run again. Or it was interrupted at the start of its replay, before its `try`.

**Fix.** One that has made calls is run again, as a dormant one is. It is interrupted when it first waits for a value, or a second after it has repeated them, or after ten seconds in all. `force=True` does not wait.

**Test.** `tests/bugs/extras/cancelled_task_is_lost_before_its_finally.py`.

**Cost.** After such a failure the error comes that much later. Meanwhile the task may get further than it had, or finish.

**Still open.** A task that had made no call is not run again, since the log does not say that it had begun: `tests/bugs/extras/cancelled_task_without_calls_skips_its_finally.py`.
Nor is one that is declared, and a slow replay is interrupted too soon. To log each task's beginning has not been tried.
