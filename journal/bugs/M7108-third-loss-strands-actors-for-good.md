# M7108: third loss strands actors for good

**Found by** a tester of 0.3.0. A broken promise, with three deaths or drains, however far apart: the actors are then never spread out again. Four nodes of two cores run eight busy one-core actors. One node is killed, and started again. Twice its actors come back to it within about 20 s. The third time it stays empty for good, and they share other actors' cores. Nothing warns. Three drains (`--drain`) do the same. If another node is killed each time (the control), its actors always come back.

**Cause.** A work item that left a dead node by a global scheduler's choice moved as any spillback does, which adds to its count of moves.

**Fix.** Such a move is an `Evacuation`, which counts as the first. `Rescue` would have had its new node ask the schedulers once more.

**Test.** `tests/bugs/scheduling/third_loss_strands_actors_for_good.py`.
