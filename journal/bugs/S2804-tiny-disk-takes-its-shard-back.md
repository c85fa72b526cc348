# S2804: a node whose disk could never have room takes its shard back every few seconds

**Found by** CI, where the program of [S2461](S2461-put-needs-room-at-home.md) passed unexpectedly.

**How it shows.** A shard leaves its home and returns, for ever, at five views a round. Small values are refused if they come while it is home.

**Cause.** A node stops calling itself crowded out if its disk could never have the room that it had asked for, which is meant for one that was given a smaller disk. A disk under twice the least reserve, 128 MB, is full even when empty, so it is crowded out again at once.

**Still open.** It was tried to keep a node crowded out for as long as its disk is full. Then the node is never ready, and a script that is given only its address cannot connect at all (five runs of five), so that was taken out.
A node that is not ready must first be able to send a new driver to another.

**Test.** `storage/tiny_disk_keeps_taking_its_shard_back.py`. It passes now and then, probably when the shard stays away for long enough.
