# N1606: a large value waits behind a link that takes no new connections

**Found by** the tester of partitions. The cause is from reading.

**How it showed.** A saved value of 80 kB never reached its reader. With a backup behind such a firewall, a `put` took 60 s.

**Cause.** Messages use a connection that is already there, but a blob's bytes need a new one, and `runtime/src/net/senders.rs` drops that dial's error. So nobody doubts the link.

**Still open.** No fix has been tried. Values should take the same detours as messages.

**Tests.** `large_value_waits_behind_firewall.py` and `undialable_node_stalls_its_neighbours.py` in `tests/bugs/partitions`.
