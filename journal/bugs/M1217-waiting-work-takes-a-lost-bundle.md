# M1217: waiting work took the bundle of work that had lost its machine

**How it showed.** A bundle's machine died. The new bundle went to an actor that had been waiting, and its holder never answered again. Or it went to a task, between another's read and its write.

**Found by** the tester of the core.

**Cause.** A bundle that opened went to whichever shard asked first.

**Fix.** The group's owner tells the new node which shards have lost bundles. Before it opens, that node has them send the work that had begun, and starts that first. Shard messages are in order, so no time is guessed.

**Tests.** `moves/waiting_actor_takes_a_lost_ones_bundle.py` and `waiting_task_enters_a_lost_ones_bundle.py`.

**Cost.** Two more shard messages before such a bundle opens, and a new record.

**Left.** The owner keeps those shards in memory, so its own death just then brings the race back. So may several bundles of one machine that are reserved on different ones. Resources outside a group are [M1218](M1218-displaced-work-loses-its-resources.md).
