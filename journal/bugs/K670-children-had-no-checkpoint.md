# K670: an actor with a child process had no checkpoint

**How it showed.** It was replayed from its constructor, however old it was. If its child drew other numbers, it died or went on with another state.

**Cause.** No image held a child.

**Fix.** [They are held now](../process-trees.md).

**A hole in that fix.** A child that was running at a savepoint, and was then seen to end, came back from that savepoint and appended again. Before, the log had said that it had ended. Reading what the log does for ended children showed it.
Its parent now takes another savepoint at once. A pool's results arrive on a thread that can take none, so there is no snapshot while a pool is at work, unless its pieces have so far changed nothing.

**Tests.** `processes/children_move_with_their_actor.py`, `processes/child_in_a_savepoint_ends.py`, and `tests/recovery/test_trees.py`.
