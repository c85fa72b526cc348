# M1806: a restart gave the cores of actors with state to waiting ones

**How it showed.** Six actors in placement groups held all six cores, and four more waited. After `down` and `up`, or a rolling restart, some of the six never answered again.

**Found by** the tester of the operator's tools.

**Cause.** Work that had begun came first only by what owners and global schedulers had in memory. And since [M1218](M1218-displaced-work-loses-its-resources.md) a restarted node refuses bundles for a moment, so the displaced group that asked first was refused, and the next was not.

**Fix.**

- Before a lost bundle opens, every shard that has had work in the group is asked for what had begun. Those shards are in the tables. Each answers once it has placed all that it inherited, and is asked again if its primary changes. The simulator found that a lost answer kept a bundle shut for ever.
- Room that a displaced group is asking for is offered to no new one.
- No new group is placed on a node for two seconds after it has come back, or anywhere for two seconds after its owner has.

**Tests.** `scheduling/restart_gives_actors_cores_to_waiting_ones.py` and `rolling_restart_gives_cores_to_waiting_actors.py`.

**Cost.** Those two seconds, and two shard messages for each such shard. A group whose owner takes longer than that to return may still lose its room to another owner's.
