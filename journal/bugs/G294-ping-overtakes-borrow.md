# G294: `get_if_exists` still returned an actor that then ended

**How it showed.** Tasks on three nodes shared a name, and dropped their handles. With no fault, one to three calls in a thousand raised `ActorDiedError`.

**Found by** programs written to test the fixes to the cluster.

**Cause.** G157's ping went straight to the actor, while the asker's hold went to the owner through other shards. The last other handle could go in between.

**Fix.** While its shard is still borrowing the actor, a ping says to try again. After that it goes by way of the owner, and so behind any `End` (`store/src/tables/submissions.rs`).

**Test.** `objects/shared_name_ends_under_its_holder.py`. It is a race, so the test does not fail each time without the fix.

**Cost.** A millisecond or more, and a second lookup, when the node did not hold the actor already. One more hop if the actor is not on its maker's node. Not measured.
