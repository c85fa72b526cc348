# M2805: one kill for memory cost an actor its reservation

**Found by** the tester of the core, in the fix for [M2500](M2500-actors-kill-each-other.md).

**How it showed.** A neighbour took much for a moment, and an actor that had reserved `memory` was killed. It moved to a machine that had none free, and a waiting actor took its own.

**Cause.** Every pause ended in a move.

**Fix.** Work that holds more than cores stays after its first such kill on a node.

**Test.** `scheduling/crowded_actor_gives_its_reservation_away.py`.

**Left.** After a second kill within minutes it moves, and races with waiting work as in [M1218](M1218-displaced-work-loses-its-resources.md).
