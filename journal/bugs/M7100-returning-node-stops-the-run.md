# M7100: returning node stops the run

**Found by** a tester of 0.3.0. HANG, with a warning after 10 s. It takes one ordinary fault: a node dies, and is started again. Seen: a loop makes a short-lived evaluator with a GPU and a core. An async actor loses its machine, and is recovered on the GPU's. The loop goes on while that machine is down. Once it is *back*, and idle, no evaluator starts in 80 s, and by the code none ever does. Right: the loop goes on, as it does when the lost actor is a plain one, which is moved back after 20 s (the control).

**Cause, from reading.** With no machine missing, the core that is owed to a displaced actor is withheld from new actors (scheduler/src/local/debts.rs, `total_debts`). That counts on the rebalancer, which never moves an actor with threads, coroutines or output snapshots (`can_move`, node/src/shard/placement/rebalancer.rs). M2502 has the same end, but there the actor *holds* the room, and here it holds none.

**Fix.** None yet. The tester proposed: withhold only the cores of actors that can be moved, or release them to a new actor that fits nowhere else.

**Test.** `tests/bugs/scheduling/returning_node_stops_the_run.py`.
