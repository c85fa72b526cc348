# O1212: the last node of a cluster that was being stopped drained for five minutes

**How it showed.** Every node got SIGTERM within a second. The first stayed for 300 s.

**Found by** the tester of the operator's tools.

**Cause.** Its last view showed the others as working, and it took that for the present.

**Fix.** A node that must end, and has had no new view for 5 s, [asks the voters](N1203-stale-view-denies-a-node.md). After 10 s without an answer from most, it exits.

**Test.** `membership/stopping_every_node_takes_five_minutes.py`.

**Cost.** A partition of over 10 s ends a drain that a signal began, as a crash would.
