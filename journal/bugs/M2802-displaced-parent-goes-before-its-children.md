# M2802: a displaced task took the last GPU before the children that it waits for

**Found by** the tester of the core, in the fix for [M1218](M1218-displaced-work-loses-its-resources.md).

**How it showed.** A task with one of two GPUs waited for children that shared the other. Its machine died, and it took that one, and waited for ever.

**Cause.** A task that has begun went before all else, and the rule that the deepest goes first was lost.

**Fix.** It goes last while a deeper task of its program is queued on that node for any of its resources.

**Tests.** `scheduling/displaced_parent_shuts_its_children_out.py`, and `a_task_that_has_begun_goes_first…` in the scheduler.

**Left.** A child that is submitted or queued there only later finds the GPU taken, as it would on a cluster that had only one.
