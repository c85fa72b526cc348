# O7071: unplaced actor is called alive

**Found by** a tester of 0.3.0. `ray.util.state.get_actor` is asked about an actor that waits for a GPU. No fault. Seen: ALIVE, while `list_actors` says PENDING_CREATION. Each question also leaves a call in the actor's queue, and takes a second if it is busy. `name`, `class_name` and `node_id` raise. Right: the two agree. The control's actor needs no GPU.

**Cause.** `get_actor` called the actor, and took silence for life.

**Fix.** It reads the listing, and calls only an actor that is not there. A replay of format 38 still makes its call.

**Test.** `tests/bugs/jobs/unplaced_actor_is_called_alive.py`.
