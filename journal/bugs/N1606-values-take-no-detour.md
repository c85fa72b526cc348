# N1606: a large value waits behind a link that takes no new connections

**Found by** the tester of partitions.

**How it showed.** A saved value of 80 kB never reached its reader. With a backup behind such a firewall, a `put` took 60 s.

**Cause.** Messages use a connection that is already there, but a blob's bytes need a new one, and `runtime/src/net/senders.rs` drops that dial's error. So nobody doubts the link.

**Fix.** Pieces whose dial has failed, or has taken half a second, go as messages on the connection that is there (`runtime/src/net/in_band.rs`). So a blob gets wherever a message does, and the core needs no second idea of a broken link.
A detour through a third node would not have helped a node that nobody can dial.

**Cost.** Behind such a firewall a value waits half a second once in ten, and its bytes pass through the node's loop. Each dial has a thread.

**Tests.** `large_value_waits_behind_firewall.py` and `undialable_node_stalls_its_neighbours.py` in `tests/bugs/partitions`.
