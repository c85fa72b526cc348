# G8: work that was waiting took the room of an actor or a group that was being brought back

**How it showed.** A script's machine froze, its first actor was suspended, its second took the GPU, and its next call waited for
ever. A GPU node was replaced, and a group that was only queued took it from the group whose actor had been there.

**Cause.** Room that had been lost was free for anyone, and each shard's planner raced for it alone.

**Fix.** A node remembers which of a program's actors started there while others of it were suspended. When the driver returns,
those are suspended in turn until the first have their room. A group that has been whole, and no longer is, is named in its
owner's surveys. The global schedulers pass that on, and every planner leaves it whatever room it could take now before placing a
new group.

**Tests.** `tests/bugs/extras/waiting_actor_takes_a_suspended_ones_gpu.py`, `waiting_group_takes_a_lost_ones_room.py`.

**Cost.** A displaced group's owner surveys four times a second for as long as it waits. Format and protocol: `Plan::was_whole`,
and `displaced` in surveys.

**Another program's actors give it back too.** They would have been waiting had nothing frozen. If the lenders have found no room three seconds after their driver's return, as few are
suspended as will make it (`another_program_keeps_a_suspended_ones_gpu.py`). Those keep their state, and go on when there is room again.

At first a borrower's worker was just ended, so an actor that met no failure was replayed, and died if it could not be (`evicted_actor_is_replayed.py`). It now takes a checkpoint first, as any
that is suspended does, unless it is still busy seven seconds after the driver's return. The lender waits a second longer for that. An actor that is to be suspended is also asked once more if it had passed over its last
order as not worth an image, since it left without one.

## Still open

Nothing is taken back from a group that was placed while the first was suspended (`another_programs_group_keeps_a_suspended_ones_gpu.py`), nor from an actor with `recovery="restart"`,
which would lose its state. Room that is not yet enough for a displaced group is not kept for it, and a waiting actor may take a group's room. Removing the other, or adding a node, ends the wait.
What is left to try is to have the node ask such a group's owner to yield its bundles.
