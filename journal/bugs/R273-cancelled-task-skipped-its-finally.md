# R273: a task that was cancelled as its node died never ran its `finally`

**How it showed.** It had taken a lease from an actor, and so never gave that back.

**Found by** programs written to test the core's promises.

**Cause.** A cancelled task is not run again. Or it is interrupted at the start of its replay, before its `try`.

**What stayed open.** `tests/bugs/steps/cancelled_task_is_lost_before_its_finally.py` shows it.

**Tried.** A task that had made calls was run again, and interrupted when it first waited for a value, or a second after it had repeated them. That program was then right, eight times of eight.
But a task that had been interrupted already could go on past that place ([R283](R283-cancelled-task-committed-after-its-rollback.md)), so it was undone. The log would have to say where it had been interrupted.

**Fix.** That was done again, and now the log does say where: see [unwinding](../unwinding.md). An interruption is also noise, so a savepoint goes with the handler's first call. Should a replay pass the place all the same, as declared code can,
its first new call ends it as cancelled. A task that no node runs again within thirty seconds ends as by `force=True`, since a cancellation must not wait for a machine.
