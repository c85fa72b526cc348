# O10: a draining node exited just when it was needed

**How it showed.** Of three nodes one was draining, and another died. The first exited with 0, and the third had no majority. Four drains at
once on four nodes left two gone and two hanging.

**Found by** the audit of `d39d859`.

**Cause.** A departure ended as soon as the node could not be spared, and `upwell drain` checked that only before it began.

**Fix.** A command and a signal now differ (`node/src/departure.rs`).
- The leader grants a command's drain only if the node can be spared, one after another. A node that is refused carries on.
- One that can no longer be spared stays, with its vote and its copies, and `upwell drain` says so. It goes on when a machine is there.
- After a signal it stays likewise if a death has made it needed, but for at most 300 s, and only while there is a leader. Otherwise a
  signal ends it as before, or a cluster could not be stopped.

**Tests.** `storage/drain_exits_while_needed.py`; `a_draining_node_stays_while…` and `of_nodes_that_are_all_asked_to_drain…` in the simulator.

**Cost.** A new request to the leader. A node that stays takes no new work.
