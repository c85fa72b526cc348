# M14: a pinned actor is waited for without a word

**How it showed.** A script is not told that it waits for an actor that is pinned to a dead node, if that was the script's own.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** The warning was a plain notice. The shard's heir sent it before the driver had found its shard again, and it was dropped.

**Fix.** Every warning about work that waits is now saved in the driver's shard, and shown when the driver is back.

**Tests.** `tests/bugs/scheduling/pinned_actor_waits_without_a_word.py`.
