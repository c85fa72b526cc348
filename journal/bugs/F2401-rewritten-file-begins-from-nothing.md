# F2401: a replay was told that a file which it had read and rewritten did not exist

**How it showed.** An actor added to a count on its machine's disk, if there was one. The machine died, and so did the actor. That was the death in [F2114](F2114-neighbours-share-a-local-file.md).

**Found by** tracing F2114.

**Cause.** `exists` is asked afresh of a lost disk, so that code fetches its cache again. Here the replay then counted from nothing.

**Fix.** An actor's call that has found a local file and read it whole logs that it is about to write it anew. If it has finished, its replay keeps the first answer (`effects/files/rewrites.py`).

To keep the answer for any file that was read would break a cache that later calls read without asking.

At first a task kept it too. The tester of the fix showed one that rewrote its cache's index, and then missed the shards which it would have fetched again (`disks/cache_with_an_index_is_not_fetched_again.py`).
An actor that does the same now fails by a shard's name. Nothing tells such an index from a count, and that is the lesser harm than a state which silently differs.

**Test.** `disks/rewritten_file_begins_from_nothing.py`.
