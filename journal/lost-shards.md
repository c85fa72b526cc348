# When every copy of a shard is gone

**Problem.** Work that depended on such a shard waited for ever and said nothing. The way out on offer was to carry on
from the longest log that was left. That is unsound: other shards have counted the letters that it sent and received, so a
shorter log would skip some and give old numbers to new ones. Loss is now final instead, and fails what depends on it.

**Finding what depends on it.** Each surviving shard logs the loss once.

- *Letters* to it that are unacknowledged, or written later, bounce. That alone misses what it had acknowledged.
- *Tasks*: the owner keeps each task's latest move, and fails it if either end is lost. The destination alone is not enough,
  since news of a move can arrive while the job itself dies in the sender's outbox.
- *Calls* are not tracked. The caller's shard sends one probe for each actor, which fails them if it bounces or finds that
  the actor has ever been in the lost shard. Bouncing alone is not enough, since routes take short cuts.
- *Objects* that it lent are borrowed anew from their owners. Its own holds are never released, which is what makes that safe.

Without a loss this costs one map entry for a task that moves, and one letter for each move after the first.

**What the simulator found.** Random workloads lose a shard half way (`once_a_shard_is_lost_nothing_hangs_and_nothing_is_wrong`).
The first failure was at seed 2949: an actor that had never been in the lost shard was restored, replayed a finished call
and went on from a state that contradicted its earlier reply. A replay that meets a loss now ends the actor.

**Warnings.** What a `get` depends on may be many shards away, so no attempt is made to trace it: while a shard is out, any
driver whose read stays open for two looks, 2 s apart, is told. A driver's own shard is judged by whether it saves, not by the
view, which cannot change without a majority.

**The registry of names** has an heir, the most senior shard that is left. Before, losing the founder's shard ended the use of names.

- *Starting empty* was rejected: a second actor could take a living one's name, with no error.
- *Asking hosts* for their named actors misses one that moves from a shard that has yet to answer to one that has.
- *Owners* do not move, and an actor ends with its owner. So each keeps the names that its actors have won, and sends the heir that
  roll. For the roll never to name a killed actor, a name is now freed through its owner, which costs a kill one more letter.

After a succession lookups no longer climb the tree, since a shard that has not heard of the loss may still remember a name. So in a
large cluster they all reach the heir. `cargo test -p upwell-sim --test lost_registry` loses one or two registries under the oracle's full
rules for names. Seeds 500 to 6,499 passed once. Four bugs were planted by hand, and each was caught within eight seeds: answering
before all rolls are in, keeping a freed name on the roll, keeping the tree, and enrolling an actor that was killed at birth.

**Known limit.** `declare-lost` trusts the operator. If the copies are in fact alive and can still reach a shard that has not
heard of the loss, they can acknowledge a call that is then never answered.
