# N1603: a driver and its children lost a cluster that was well

**Found by** the testers of partitions and of the clients.

**How it showed.** A driver hung after its machines had been replaced one by one, or had come back at new addresses under one DNS name. A child raised `ConnectionError` once the only node that its parent was given had died.

**Cause.** A client's view was not kept fresh. A driver learnt of members only when it suspected its node, looked names up once, and gave children the address that `init` had been given.

**Fix.** A node tells each driver the living voters' addresses whenever those change (`runtime/src/sessions/contacts.rs`). Children get them along with the original address. While no node answers, names are looked up again every three seconds.

To send the whole view would cost 300 kB for each change among 2,000 nodes. To poll would cost a handshake each time, and miss what changed while the driver was paused.

**Not done.** A node's `--join` is still looked up only as it starts. That has been read in the source, and no program has shown it.

**Tests.** `driver_knows_only_its_first_nodes.py`, `driver_never_looks_its_name_up_again.py` and `child_dials_the_dead_node.py`.

**Cost.** Two new frames in the session protocol. A node sends one only to a driver that has asked.
