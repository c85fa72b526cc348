# K141: a drain left an idle actor's calls to be replayed, so a rolling update killed it

**How it showed.** A constant in the user's module was changed, and each node was drained and started again. Actors that had been idle for a second died: the new code gave other replies in their replay.

**Found by** programs written to test the operator's tools.

**Cause.** A worker passes over an order for a checkpoint while its history is not worth an image. The node counted those calls as covered, and did not ask again when the actor left.

**Fix.** A leaving actor that has any history is asked once more.

**Test.** `deployment/rolling_update_kills_actors.py`.

**Cost.** A drain writes and copies an image of each such actor (not measured). One that can have no checkpoint, or whose image does not fit the next machine, is still replayed by the code that is there.
