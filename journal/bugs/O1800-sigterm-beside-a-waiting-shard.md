# O1800: a node with a copy of a waiting shard handed nothing over at SIGTERM

**How it showed.** After a power cut one shard waited for a machine that stayed away. A node that had a copy of it exited at once on SIGTERM, as if it had crashed.

**Found by** review of the fix for [O1210](O1210-commands-destroy-last-copies.md).

**Cause.** That fix made such a node impossible to spare, and a node that must end and cannot be spared does not try.

**Fix.** The waiting copy only keeps an operator's drain from starting. After a signal the node hands over its work, its in-sync copies and its vote, and its last words say that its folder is still needed.

**Test.** `membership/sigterm_beside_a_waiting_shard.py`.
