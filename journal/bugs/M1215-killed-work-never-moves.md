# M1215: work that was killed for memory never tried another machine

**How it showed.** An actor was recovered on a machine too small for it, or beside another large one, and was killed there for ever. A task used all its retries on a full machine beside empty ones.

**Found by** the tester of the core.

**Cause.** Placement knows nothing of memory that is not reserved, and a kill only led to another try in the same place.

**Fix.** A task moves on after one such kill, and an actor after two. They take the machines that suit them in turn, twice round or up to 16 moves, and only then fail.

**Tests.** `scheduling/actor_is_stuck_on_a_machine_too_small.py`, `moved_actor_and_its_neighbour_kill_each_other.py` and `task_is_retried_only_where_it_cannot_fit.py`.

**Cost.** An actor that fits nowhere is killed on several machines before its call fails. Work that is pinned or in a placement group stays, as does work whose kill the kernel does not confirm. A task's moves use its retries.

**Found in that fix,** by the tester of the operator's tools. It counted all the moves of an actor's life, so one that drains had moved was never offered a larger machine. It now counts the deaths since the actor last finished a call (`scheduling/drained_actor_never_leaves_a_small_machine.py`).

`scheduling/bundle_stays_on_a_machine_too_small.py` shows what is left.
