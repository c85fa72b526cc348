# M1218: waiting groups took the resources of work whose node has restarted

**How it showed.** Actors held a machine's custom resources, and placement groups waited for those. The machine restarted, some groups got them, and those actors never answered again.

**Found by** the tester of the core.

**Cause.** The actors came home with their shard, but then asked a global scheduler where to go, while their node granted bundles.

**Fix.** Such an actor starts at home if it needs anything but cores, and a node grants no bundle until it has placed all that it inherited.

**Test.** `scheduling/waiting_group_takes_a_lost_actors_room.py`.

**On other nodes** displaced actors still raced with waiting ones. A global scheduler now remembers for three seconds what displaced actors have asked for. It offers no new actor or group those resources, on a node where one of them would fit
(`scheduling/waiting_actor_goes_before_a_displaced_one.py`).

**A displaced task** only waited its turn. If it has begun and needs more than cores, it now has a priority above any option's (`scheduling/waiting_task_goes_before_a_displaced_one.py`).

**Left.** That holds on the one node where it is queued. An actor with a label selector still races, as does any just after the global schedulers have changed, or with a group that the freed node itself owns.

**That program failed again,** about one run in three. A scheduler hid the claimed resources from a group's survey, but not from the prospects by which an overdue group chooses a node to save up. Free room counts as a prospect, so the group asked for it directly.
Prospects now leave it out too. The claim also lasted only half a second, which an actor's move can exceed on a busy machine.

**Cost.** After a displaced actor has found room, new actors and groups may wait three seconds for its kinds of resource.
