# G8: work that was waiting took the room of an actor or a group that was being brought back

**How it showed.** A script's machine froze, its first actor was suspended, its second took the GPU, and its next call waited for
ever. A GPU node was replaced, and a group that was only queued took it from the group whose actor had been there.

**Found by** the audit of `d39d859`.

**Cause.** Room that had been lost was free for anyone, and each shard's planner raced for it alone.

**Fix.** A node remembers which of a program's actors started there while others of it were suspended. When the driver returns,
those are suspended in turn until the first have their room. A group that has been whole, and no longer is, is named in its
owner's surveys. The global schedulers pass that on, and every planner leaves it whatever room it could take now before placing a
new group.

**Tests.** `tests/bugs/scheduling/waiting_actor_takes_a_suspended_ones_gpu.py`, `waiting_group_takes_a_lost_ones_room.py`.

**Cost.** A displaced group's owner surveys four times a second for as long as it waits. Format and protocol: `Plan::was_whole`,
and `displaced` in surveys.

**Another program's actors give it back too.** They would have been waiting had nothing frozen. If the lenders have found no room three seconds after their driver's return, as few are
suspended as will make it (`another_program_keeps_a_suspended_ones_gpu.py`). Those keep their state, and go on when there is room again.

At first a borrower's worker was just ended, so an actor that met no failure was replayed, and died if it could not be (`evicted_actor_is_replayed.py`). It now takes a checkpoint first, as any
that is suspended does, unless it is still busy seven seconds after the driver's return. The lender waits a second longer for that. An actor that is to be suspended is also asked once more if it had passed over its last
order as not worth an image, since it left without one.

**Groups lend and give back too.** A node notes the bundles that a suspended group gave up, and the groups that it has seated since. Once the driver is back it asks each lending group's owner whether
that still lacks room. A group that is in a lender's way has its actors suspended, and gives its bundles here back once its tasks have ended, or after seven seconds, when they are run again later.
At first it then competed with the lender as an equal, and always won. So it now counts as never having been whole.

The test is `another_programs_group_keeps_a_suspended_ones_gpu.py`, which has an actor behind a group, a group behind an actor, and a group behind a group. Format: `Decision::OfferRoom` and `GiveBack`.

## Work that cannot give room back

Nothing can be taken back from an actor with `recovery="restart"`, nor from a group while one is running in it, or a task with `max_retries=0`. Until it returns, a frozen driver looks just like a dead one, so somebody must lose.

| Rule | Who loses |
|---|---|
| Lend, as at first | The driver that froze waits for as long as the other lives |
| Lend, and take it back | The newcomer loses state that it cannot get again, though it met no failure |
| Do not lend | The newcomer waits up to an hour for a driver that is dead |

Only the last is bounded and loses nothing, so it is now the rule (`placement/lent_room.rs`). The newcomer is told that `upwell stop` frees the room, and an actor is sent to any node that has other room.
Cores that actors gave up do not count, since an actor that comes back shares a core rather than wait.

`restarting_actor_keeps_a_suspended_ones_gpu.py` used to wait for the newcomer to start during the freeze, which only the second rule could have passed. It now has a group too, and checks that both get GPUs that are really free.

Room that is not yet enough for a displaced group is not kept for it, since the rest may never come.
