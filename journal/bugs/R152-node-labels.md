# R152: an actor that had told its node's labels died with that node

**How it showed.** Its replay, on another node, gave another reply. So it did with `gcs_address`.

**Found by** programs written to test the core.

**Cause.** Neither was recorded.

**Fix.** The labels are. A dead node's address would be of no use to a call that goes on, so an actor that asks for one is checkpointed with its reply instead, as for entropy in C, and within the same limits.

**Test.** `tests/bugs/identity/actor_tells_where_it_is.py`.

**Cost.** A checkpoint for each call that asks for `gcs_address`. Not measured.
