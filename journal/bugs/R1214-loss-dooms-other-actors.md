# R1214: a lost shard doomed healthy actors at their next recovery

**How it showed.** An actor had a call whose argument was lost with its shard. It went on answering, and died for good when its worker next crashed.

**Found by** the tester of the operator's tools.

**Cause.** A replay that meets a loss cannot tell whether the first run had the value, so it ends its actor. Nothing cut such a history while the state was still in memory.

**Fix.** An actor's checkpoint is due at once when a shard is lost, and again whenever the actor is given a lost value.

To compare the replay's reply instead is not safe: a first run that had the value, changed its state and then raised has the same digest.

**Test.** `operator/lost_shard_dooms_healthy_actors.py`.

**Cost.** Every actor takes a checkpoint after a loss.

**Left.** An actor still dies if its worker does within the few seconds that this takes, or if it can have no checkpoint.
