# M7308: a drain stopped a large shard's drivers

**Found by** a tester of 0.3.0, on a hundred nodes. A rolling restart moved the drivers' shard five times, for 90 s in all, and held the main job at 35%.

**Cause.** The shard was handed over first, and its log was replayed afterwards.

**Fix.** [The successor rehearses](../rehearsing-a-handover.md). It has been run only on one machine.

**Test.** `tests/bugs/membership/drain_stops_a_large_shards_driver.py`.
