# M770: a script that ended while it awaited a placement group kept its others

**How it showed.** A script asked for twenty groups of one core on six cores, called `ready` on each, and was killed. The cores were still taken 50 s later. A clean exit did the same.

**Found by** a test of fairness, whose sweep of groups was killed at its end.

**Cause.** `ready` and `wait` submit a task into the group, and its result is the group's handle. Those results are retained when a script ends, so they held the groups that had been placed.
Such groups end once their program has no work left. But the tasks in the pending groups were work, and waited for the same cores.

**Fix.** That task no longer counts as work of its program. Returning a handle that holds nothing was weighed too, but a detached actor may have no other.

**Test.** `test_a_script_that_ends_while_it_awaits_groups_leaves_none`.

**The script's own tasks** in a pending group are saved work, and waited for as long as retained values held its other groups. A script that has ended now counts as out of touch, so that its idle actors and groups are suspended,
but only once all the work that its shard knows of waits for such groups or for arguments. A program that runs well without its script is left alone. What it gives up is no loan, so tasks with no retries may have it.
The tests are `jobs/ended_scripts_groups_hold_every_core.py` and `ended_scripts_actors_wait_for_its_groups.py`. The cost: the room comes free after about ten seconds, and a group that is needed again must find new room.
