# M10: a wide task starves

**How it showed.** A task of several cores does not start while tasks of one core keep every node busy.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** The local scheduler looks for starved jobs only among those that fit now, so cores are never saved up.

**Fix.** A node saves up for a task, an actor or a group that has been overtaken: see [who runs next](../who-runs-next.md).

**Tests.** `tests/bugs/scheduling/wide_task_starves_beside_rollouts.py`, `tests/test_fairness.py` and `crates/scheduler/src/local/tests/turns.rs`.

Room that narrow actors or groups keep taking from each other [is saved up too](../who-runs-next.md#between-nodes): `scheduling/narrow_groups_starve_a_wide_task.py`. That needs a new message between nodes.

Inside one placement group that was not done, since a global scheduler does not know a bundle's size. A node now reports what actors hold of the groups that one has left, so the wide work is queued there (`scheduling/narrow_actors_starve_a_task_in_their_bundle.py`).
At first that left out actors under 50 ms old, as it does tasks. But a report is sent just as one starts, so the sum seldom came to the whole bundle, and the task waited from 5 s to over 30.
