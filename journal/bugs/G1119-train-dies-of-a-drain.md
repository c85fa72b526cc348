# G1119: a run of Train died with its driver's node

**How it showed.** After a drain, `fit` raised `ActorDiedError`.

**Found by** the tester of the clients.

**Cause.** Train ties its controller to the driver's node.

**Fix.** If the driver has moved, `fit` is called again, and goes on from its checkpoints.

**Test.** `libraries/train_run_dies_of_a_drain.py`.

**Cost.** None.
