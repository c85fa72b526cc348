# M13: a leaking actor crashes for ever

**How it showed.** An actor that has leaked up to its memory limit, and has unlimited retries, is killed at the same call for
ever.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** Each recovery brings the leak back.

**Still open.** `tests/bugs/limits/leaking_actor_crashes_for_ever.py` shows it. No fix has been tried.
