# F941: a plain actor added twice to a large map that it had made

**How it showed.** Its constructor made a map of 48 MB, and each call added to it. The stores of a call whose worker was killed were undone the first time, and not the second.

**Found by** the workload `LargeMap`, in a plain actor and in a task. The loss of their machines left both exact.

**Test.** `tests/bugs/maps/actor_adds_to_its_own_large_map.py`.

**Fix.** [A map is now protected for as long as it is mapped](../stores-to-maps.md), and a store that no tape covers waits for a cut. That made the program and the workload right, and the old cause was not traced.
