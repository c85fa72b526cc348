# M2502: an actor is never moved to make room

**Found by** the tester of the core.

**How it shows.** Actors that could live anywhere take the cores of the only GPU machine, or of the only one that a lost bundle fits. Or an actor with no bundle index comes back in a bundle that tasks name. The other work then waits for ever, with no warning.

**Cause.** An actor is placed with no regard for what may be asked for later, and stays. Nor is its bundle recorded.

**Still open,** and not tried in code. A fix must evict an actor that is in the way, once it has room elsewhere. But waiting work is not queued on the node that it needs, so only a global scheduler sees both sides, and that knows no actors.
To keep displaced actors off GPU machines would pile them all on a cluster's one small machine without any.

**Tests.** In `tests/bugs`: `displaced_actors_take_the_learners_cores.py`, `displaced_actor_takes_another_bundle.py`, `displaced_actor_shuts_a_displaced_group_out.py` and `cpu_actors_fill_the_gpu_machine.py`.
