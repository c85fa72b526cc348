# R1214: a lost shard doomed healthy actors at their next recovery

**How it showed.** An actor had a call whose argument was lost with its shard. It went on answering, and died for good when its worker next crashed.

**Found by** the tester of the operator's tools.

**Cause.** A replay that meets a loss cannot tell whether the first run had the value, so it ends its actor. Nothing cut such a history while the state was still in memory.

**Fix.** An actor's checkpoint is due at once when a shard is lost, and again whenever the actor is given a lost value.

To compare the replay's reply instead is not safe: a first run that had the value, changed its state and then raised has the same digest.

**Test.** `membership/lost_shard_dooms_healthy_actors.py`.

**Cost.** Every actor takes a checkpoint after a loss.

**With no checkpoint** the actor still died. So a step's history now has each loss that it was told of, in the form of a `wait`'s answer, and its replay may be told the same (`execution/losses.rs`).
The test is `replay/actor_that_met_a_loss_is_replayed.py`. No format changes.

**Still open.** An actor that did have a large value cannot be replayed without it, once its own node's cached copy has gone too (`objects/actor_that_had_a_lost_value_dies.py`). Only a checkpoint saves that one. No fix has been tried: every reader's shard would have to keep copies of its own of all that it reads.
Its calls raise `ObjectLostError`, and its driver is told which value it lacks.
