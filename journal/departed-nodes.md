# Machines that have left

**The problem.** Each node that ever joined has a shard, which others lead and copy once it has gone. Every turn polled all of them ([S4551](bugs/S4551-departed-nodes-slow-every-call.md)).

**What was built.** A shard that is away from home *sleeps* once all of it is saved, it has no session, and nothing in it waits for a value. Its deadline wakes it, and so does a view or anything that names it.
They all wake every ten seconds, since room on a disk comes with no word. A copy sleeps after eight polls with nothing to do. The write-ahead log keeps the sum of the sleepers' sizes and the oldest address that they need, and wakes one when it is to be rewritten.
Such shards no longer report a load, nor move to each newcomer to their copyset. Machines that were drained no longer count towards the 200 that raise the copies to four.

After 300 spot nodes had left, a call cost the three that remained 1.1, 1.5 and 1.5 times the processor time that it had before, in three runs on a busy machine. It had been 4 to 7 times.

**What still grows,** by a profile: each save encodes how far every copy goes, twice. Once is for the watermarks, and once for the `Tips` that end each frame of the write-ahead log. That is about ten bytes for each copy.
A frame could list only the copies that are awake, if recovery looked further back for the rest. That changes what a damaged log proves, so it has not been tried.

A driver's node also has a route with a timer for each node that it talks to. Only those that have something to send, or are due, are polled.

In the simulator every run ends with each node polling no shard but its own.

## Retiring a shard: designed, and not built

The view still has every member and shard, so joins, the voters' writes and each poll of all shards still grow ([S4552](bugs/S4552-the-view-keeps-every-machine.md)).

- **To mark an empty shard lost** uses what there is, but a message that races with it fails work as lost, and its node could never return.
- **To drop it and make it afresh when it is next needed** keeps every meaning, since a new shard is an empty one. But its channels' counts go with it. So it must first refuse further messages, and tell each peer how many of that peer's it has applied.
  Both ends must then drop batches from before the rebirth, and a returning disk's copy of the old log must never be taken for the new one's.
- **Neither helps within a job.** A shard keeps a forwarding address for each living actor that has passed through it, so a spot node's shard is not empty until that job ends.
- **To close it as a lost one is closed, behind a barrier,** needs every other shard's word that it has nothing unacknowledged for it. Each of them then logs each closing, the ID must be refused for ever, and a node with a fixed `--id` could not return.
- **To give a newcomer the ID of a node that has left** needs no protocol, since that is a node which returns with an empty disk. The view would then be as large as the cluster at its largest. But work that is pinned to the old ID would run on another machine, and an operator's own IDs cannot be reused so.
