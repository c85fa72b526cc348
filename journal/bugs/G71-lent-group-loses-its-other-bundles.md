# G71: a group that had given room back lost its other bundles too

**How it showed.** Two groups took the GPU of a script whose machine was frozen, and gave it back ([G8](G8-waiting-work-takes-the-room.md)). Each had a bundle on another node. After 30 s one lost that too, and its actor
with `recovery="restart"` died, though its program had met no failure.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Of groups that have lacked a bundle for 30 s, all but one give up the rest, since each may hold what another needs. These were waiting for the script, and not for each other.

**Fix.** That rule passes over a group that has given its room back (`planner.rs`).

**Test.** `tests/bugs/scheduling/groups_that_give_room_back_lose_their_other_bundles.py`.

**Cost.** Such a group waits for room for the bundles that it lacks, even if all of it would fit elsewhere. Its other bundles are not to be had meanwhile, as they were not before.
