# K2111: a restore with a child process hung if a file had been displaced

**Found by** the test of K370, once its actor took cuts.

**Cause.** Every opening by a child is then held, so that it can be led to the hidden name. A child that was being restored listed its descriptors once it had that filter, and its parent could not yet answer.

**Fix.** It lists them first.

**Test.** `maps/restore_with_a_child_hangs_beside_a_twin.py`.
