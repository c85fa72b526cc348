# M7100: returning node stops the run

**Found by** a tester of 0.3.0. HANG, with a warning after 10 s. It takes one ordinary fault: a node dies, and is started again. Seen: a loop makes a short-lived evaluator with a GPU and a core. An async actor loses its machine, and is recovered on the GPU's. The loop goes on while that machine is down. Once it is *back*, and idle, no evaluator starts in 80 s, and by the code none ever does. Right: the loop goes on, as it does when the lost actor is a plain one, which is moved back after 20 s (the control).

**Cause.** A displaced actor's core was withheld from new actors until the rebalancer had moved it, which that never does for some.

**Fix.** Each second the rebalancer says which actors will stay: those that it cannot move, has failed to, or that many call. Nothing is withheld for them.

**Test.** `tests/bugs/scheduling/returning_node_stops_the_run.py`.
