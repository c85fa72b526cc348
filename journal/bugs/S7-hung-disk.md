# S7: one hung disk stopped the whole cluster

**How it showed.** A device stopped finishing writes, and its node lived. If that was the leader, nothing was saved anywhere. On any
other node, the actors never answered again.

**Found by** the audit of `d39d859`.

**Cause.** Writes are off the loop and had no deadline, so heartbeats went on. A primary never evicts itself, and a leader that cannot
sync keeps its office.

**Fix.** Each writer, of the log, the coordinator's files and blobs, notes when its present piece began. If one has finished nothing for
five failure timeouts, eight seconds by default, the loop stops until it does. The others treat the node as frozen. A long write that
advances does not count, and a node that nobody has replaced goes on where it was.

**Tests.** `storage/hung_disk_stops_cluster.py` and `hung_disk_strands_its_actor.py`; `work_ends_while_a_disk_hangs` in the simulator.

**Cost.** Work that needs that disk waits about ten seconds. A single sync that takes over eight costs its node a restart.
