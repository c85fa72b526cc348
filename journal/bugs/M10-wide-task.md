# M10: a wide task starves

**How it showed.** A task of several cores does not start while tasks of one core keep every node busy.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** The local scheduler looks for starved jobs only among those that fit now, so cores are never saved up.

**Fix.** A node saves up for a task, an actor or a group that has been overtaken: see [who runs next](../who-runs-next.md).

**Tests.** `tests/bugs/limits/wide_task_starves_beside_rollouts.py`, `tests/test_fairness.py` and `crates/scheduler/src/local/tests/turns.rs`.

**Still open.** Room that narrow actors or groups keep taking from each other is not saved up. [A cure](../who-runs-next.md) was reverted, since groups could then block each other.
