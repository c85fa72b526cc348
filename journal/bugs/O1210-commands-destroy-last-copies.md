# O1210: `declare-lost` and `drain` destroyed the last copies of a waiting shard

**How it showed.** After a power cut one machine stayed away, so its shard waited with two good copies. `upwell declare-lost` gave those up, and `upwell drain` said that their nodes had handed everything over.

**Found by** the tester of the operator's tools.

**Cause.** Both looked only at copies that were in sync, and a shard without a primary has none.

**Fix.** The coordinator gives no shard up while a living node may have a usable copy, and the command points to `upwell forget`. A node that has a last copy of a waiting shard cannot be spared.

**Tests.** `storage/declare_lost_destroys_two_good_copies.py` and `drain_takes_away_the_last_copy.py`.

**Cost.** `declare-lost` takes 15 s to refuse.
