# M770: a script that ended while it awaited a placement group kept its others

**How it showed.** A script asked for twenty groups of one core on six cores, called `ready` on each, and was killed. The cores were still taken 50 s later. A clean exit did the same.

**Found by** a test of fairness, whose sweep of groups was killed at its end.

**Cause.** `ready` and `wait` submit a task into the group, and its result is the group's handle. Those results are retained when a script ends, so they held the groups that had been placed.
Such groups end once their program has no work left. But the tasks in the pending groups were work, and waited for the same cores.

**Fix.** That task no longer counts as work of its program. Returning a handle that holds nothing was weighed too, but a detached actor may have no other.

**Test.** `test_a_script_that_ends_while_it_awaits_groups_leaves_none`.

**Still open.** The script's own tasks in a pending group are saved work, and still wait. If it also left handles to its other groups in retained values, those keep their cores until the values expire, or until `upwell stop`.
To treat the script as out of touch would free them. But that also suspends the idle actors of a program that is running well without its script.
