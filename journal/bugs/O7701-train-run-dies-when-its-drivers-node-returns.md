# O7701: train run dies when its drivers node returns

**Found by** a tester. An ERROR in place of a result. One fault: every node is killed and started again, and the driver lives. A run of Train has checkpoints and `max_failures=3`. The driver reconnects to the node that it had, and `fit` raises `ActorDiedError` for Train's controller. Right: it goes on from its last checkpoint, as it does if the driver lands on another node, and as the same script does under `upwell submit`. The control kills nothing.

**Cause.** `_fit_beside_driver` (_as_ray/resuming.py) tries again only if the driver's node ID has changed. A node that has been started again has the same ID.

**Fix.** It also tries again if the controller's error says that its node was lost.

**Test.** `tests/bugs/libraries/train_run_dies_when_its_drivers_node_returns.py`.
