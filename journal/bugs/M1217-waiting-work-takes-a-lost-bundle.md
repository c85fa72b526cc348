# M1217: waiting work took the bundle of work that had lost its machine

**How it showed.** A bundle's machine died. The new bundle went to an actor that had been waiting, and its holder never answered again. Or it went to a task, between another's read and its write.

**Found by** the tester of the core.

**Cause.** A bundle that opened went to whichever shard asked first.

**Fix.** The group's owner tells the new node which shards have lost bundles. Before it opens, that node has them send the work that had begun, and starts that first. Shard messages are in order, so no time is guessed.

**Tests.** `scheduling/waiting_actor_takes_a_lost_ones_bundle.py` and `waiting_task_enters_a_lost_ones_bundle.py`.

**Cost.** Two more shard messages before such a bundle opens, and a new record.

**Three more ways to lose the race.**

- Bundles of one machine were reserved on several, and the first to ask was sent all the work. It now passes through them in the order of their IDs, and each keeps what it can start (`scheduling/bundles_of_one_machine_go_to_several.py`).
- A task gave its bundle back while it fetched its code or its savepoint. On a loaded machine `waiting_task_enters_a_lost_ones_bundle.py` failed 5 runs of 10 for that. A task that had begun now keeps all but cores meanwhile, and after a crash of its worker too (`scheduling/waiting_task_follows_a_crashed_one.py`).
- The owner kept those shards only in memory. [Every shard that has had work in the group](M1806-restart-gives-room-to-waiting-work.md) is now asked.

Resources outside a group are [M1218](M1218-displaced-work-loses-its-resources.md).
