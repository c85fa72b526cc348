# S10: a node with a slow disk never got its shard back

**How it showed.** With 60 MB in its shard and syncs of 80 ms, a node was evicted again and again.

**Found by** the audit of `d39d859`.

**Cause.** A learner writes its copy 256 kB to a sync, and nothing is durable until the end. Only that counted as progress.

**Fix.** Its receipts count the steps of the rewrite, and each is progress. A disk that hangs makes none, and is evicted as before.

**Tests.** `storage/large_shard_never_returns_home.py`; `a_learner_may_take_any_time_over_its_copy_as_long_as_its_disk_goes_on`.

**Cost.** One more field in a receipt, and a receipt for each step.
