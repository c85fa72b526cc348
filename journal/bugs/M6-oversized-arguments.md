# M6: a task whose arguments do not fit is retried for ever

**How it showed.** A task whose arguments do not fit in its machine's memory is retried for ever.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** No death is charged to a task that has not begun.

**Fix.** [A kill for lack of memory](M8-fit-alone.md) counts whether or not the task has begun. After its retries it raises `OutOfMemoryError`, which says how much it had. That is a `WorkerCrashedError`, as before.
It is stored as one too, with the reason in its text, since an actor that came back from an old image could not read a new kind of failure.

**Test.** `tests/bugs/memory/oversized_arguments_retry_for_ever.py`.
