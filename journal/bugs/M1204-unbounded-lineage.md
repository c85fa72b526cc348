# M1204: lineage kept dropped inputs, and had no end behind a boxed ref

**How it showed.** Summaries of 40 kB kept their dropped inputs of 20 MB, until the disks were full. And a loop that passed `put({"weights": ref})` was run again from its first step.

**Found by** the tester of the core.

**Cause.** A result's price counted only time, and only that of the blobs which its task named itself.

**Fix.** The price covers all that the lineage would hold, through refs inside values. Bytes beyond the result's own size are charged to the same budget as time, so both add up along a chain.
Inputs of three times the result's size use it up. What cannot be weighed is copied: a task that holds an actor, a value that never came to its shard, or over 1,024 objects.

At first every result was charged all of an input. The tester of the fixes showed that rollouts which share weights then filled disks that they had hardly used. So the results of one input now share its bytes.
Once it is no longer in use, and those that are still held come to under a third of its size, they are copied (`shared_inputs.rs`).

To copy a result only once its inputs have no other holder would spare more copies. It was not built, since a shard cannot tell that of an object that it has borrowed.

**Tests.** `objects/lineage_keeps_dropped_inputs.py`, `boxed_refs_make_lineage_endless.py`, `shared_weights_make_rollouts_fill_disks.py` and `best_result_keeps_a_shared_input.py`.

**Cost.** A result of over 32 kB is now copied if its inputs are much larger. So are the first few that each node makes from a shared one.
