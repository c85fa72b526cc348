# S1202: a shard was given up although one of its copies came back whole

**How it showed.** A shard's three machines stopped together. The first to be declared dead returned with its disk, and the others with new ones. The shard was lost.

**Found by** the tester of partitions.

**Cause.** The coordinator took a copy to be out of date from the view that buried it, though the others may never have heard of that view.

**Fix.** A dead copy stays in `last_in_sync`, and keeps its data, until a replacement is whole or the primary asks to `Proceed`. The primary saves nothing before the view shows that. It asks only once it has something
to save, or if no replacement is coming. So a copy that is listed has all that is saved, and the shard goes on from it with no operator.

If the others did save without it and then both lose their disks, the shard is still lost: [a shorter log cannot be used](../lost-shards.md).

**Tests.** `partitions/last_good_copy_is_thrown_away.py` and `membership/resume_ignores_the_good_disk.py`. In the simulator, `saved_values.rs` has the copies return empty or old in random orders, and fails with the fix taken out.

**Cost.** After a death, each shard that had a copy there waits for one more view before it saves. Views are at least 50 µs apart for each member, which is 0.1 s on 2,000 nodes (not measured). There is a new request.
