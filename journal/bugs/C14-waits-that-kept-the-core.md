# C14: some waits did not lend out the task's core

**How it showed.** As many tasks as cores polled with `wait(timeout=0)`, or called `get` in a thread. Their subtasks never started.

**Found by** the audit of `d39d859`.

**Cause.** A wait with no time left was answered before its task was counted as blocked, and a thread's read named no task.

**Fix.** [A process has one task](C5-one-task-to-a-process.md), so a read by any of its threads counts for that. A wait that runs out of time starts one
queued job on the task's CPU, and no other until that one ends. A deeper job starts so even on a node that is overcommitted: otherwise one poller
too many would keep out the children of all.

**Tests.** `tests/bugs/scheduling/polling_task_keeps_core.py` and `get_in_thread_keeps_core.py`, and the scheduler's own.

**Cost.** A task that computes while one of its threads or futures waits, or that polls now and then, shares its core. Not measured.
