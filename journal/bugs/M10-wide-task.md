# M10: a wide task starves

**How it showed.** A task of several cores does not start while tasks of one core keep every node busy.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** The local scheduler looks for starved jobs only among those that fit now, so cores are never saved up.

**Still open.** `tests/bugs/limits/wide_task_starves_beside_rollouts.py` shows it. No fix has been tried.
