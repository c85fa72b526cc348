# M7108: third loss strands actors for good

**Found by** a tester of 0.3.0. A broken promise, with three deaths or drains, however far apart: the actors are then never spread out again. Four nodes of two cores run eight busy one-core actors. One node is killed, and started again. Twice its actors come back to it within about 20 s. The third time it stays empty for good, and they share other actors' cores. Nothing warns. Three drains (`--drain`) do the same. If another node is killed each time (the control), its actors always come back.

**Cause, from reading.** `placement/rebalancer.rs:70` moves only an actor with `moves <= 4`, "since it last lost its machine". But only `MoveReason::Rescue` resets that count (`store/tables/work_item.rs:456`), and a lost actor is placed by a global scheduler, which is `Spillback` (`placer.rs:523`). So each loss and each return add one, for life. By the source, such an actor also never leaves a very slow machine, and has fewer machines to try when memory runs short (`memory_kills.rs:178`).

**Fix.** None yet. The tester proposed: reset the count whenever an actor leaves a dead or draining node, or let it decay with time.

**Test.** `tests/bugs/scheduling/third_loss_strands_actors_for_good.py`.
