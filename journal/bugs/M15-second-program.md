# M15: a second program waits for the first

**How it showed.** A program waits for most of the tasks that another has already queued.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** Queues do not take turns between programs.

**Still open.** `tests/bugs/limits/second_program_waits_for_the_first.py` shows it. No fix has been tried.
