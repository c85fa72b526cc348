# M2501: narrow displaced actors took the only room that a wide one fitted

**Found by** the tester of the core.

**How it showed.** Actors of 1, 1 and 2 GPUs lost their machine, beside two idle ones of 2. The narrow ones took one of each, and the wide one never came back. So it went with bundles of 1 and 2 cores.

**Cause.** Shapes were placed in ascending order.

**Fix.** Of displaced actors the widest goes first, in a request for room and in a node's queue. That is a heuristic: actors of two dead shards still race, and what is left is [M2502](M2502-actor-is-never-moved-for-room.md).

At first the width was a sum, in which any `memory` outweighed all GPUs, as the same tester found. GPUs now count first, and memory last.

**Tests.** `scheduling/memory_option_hides_the_widest_actor.py`, `scheduling/narrow_actors_shut_the_wide_one_out.py` and `displaced_actor_takes_the_wider_bundle.py`.
