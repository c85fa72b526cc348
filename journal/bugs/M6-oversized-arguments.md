# M6: a task whose arguments do not fit is retried for ever

**How it showed.** A task whose arguments do not fit in its machine's memory is retried for ever.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** No death is charged to a task that has not begun.

**Still open.** `tests/bugs/limits/oversized_arguments_retry_for_ever.py` shows it. No fix has been tried.
