# O7071: unplaced actor is called alive

**Found by** a tester of 0.3.0. `ray.util.state.get_actor` is asked about an actor that waits for a GPU. No fault. Seen: ALIVE, while `list_actors` says PENDING_CREATION. Each question also leaves a call in the actor's queue, and takes a second if it is busy. `name`, `class_name` and `node_id` raise. Right: the two agree. The control's actor needs no GPU.

**Cause, from reading.** `_as_ray/path/ray/util/state/__init__.py:133-143` calls the actor, and takes silence for life.

**Fix.** None yet. The tester proposed: look in the listing first.

**Test.** `tests/bugs/jobs/unplaced_actor_is_called_alive.py`.
