# G10: a `Pool`'s initialiser made its calls a second time after a node's death

**How it showed.** Each process took its rank from a `Queue`. A recovered one took again, from an empty queue, and `map` never returned.

**Found by** the audit of `d39d859`.

**Cause.** The pool's actor was restored by running its initialiser, live.

**Fix.** It has no pickle, and comes back from an image or by a replay, as any such actor does. One without an initialiser keeps its
pickle: a private node has no images, so it would keep every chunk, and warn of that.

**Tests.** `pool_initializer_waits_for_ever.py`, and `test_a_pool_is_checkpointed_unless_it_has_an_initialiser`.

**Cost.** Images of a pool's processes, in place of checkpoints of a few bytes. Not measured.
