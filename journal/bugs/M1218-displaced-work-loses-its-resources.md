# M1218: waiting groups took the resources of work whose node has restarted

**How it showed.** Actors held a machine's custom resources, and placement groups waited for those. The machine restarted, some groups got them, and those actors never answered again.

**Found by** the tester of the core.

**Cause.** The actors came home with their shard, but then asked a global scheduler where to go, while their node granted bundles.

**Fix.** Such an actor starts at home if it needs anything but cores, and a node grants no bundle until it has placed all that it inherited.

**Test.** `moves/waiting_group_takes_a_lost_actors_room.py`.

**Left.** On any other node that has such a resource, displaced work still races with waiting work.
