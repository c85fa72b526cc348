# S4551: every machine that had left made each call dearer

**How it showed.** After 300 spot nodes had come and gone, an actor call cost the remaining nodes 4 to 7 times the processor time, and after 1,000 it cost 39 times.

**Cause.** Each leaves a shard, and every turn of a node polled all the shards that it led and all the copies that it had.

**Fix.** [They sleep](../departed-nodes.md) until something names them.
