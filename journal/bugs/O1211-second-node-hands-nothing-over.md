# O1211: the second node of two left without handing its shard over

**How it showed.** A machine that was lent to a Slurm job of one got SIGTERM, and exited at once with the only copy of its shard.

**Found by** the tester of the operator's tools.

**Cause.** The last two votes are never given up, so the node could not be spared, and did not try.

**Fix.** A node that must end hands over its copies if others can take those, and then exits with its vote.

**Test.** `membership/lent_machine_leaves_without_handing_over.py`.

**Left.** The one node that remains runs all the work, but can admit no other until `upwell forget` names the one that has gone (`membership/last_of_two_admits_nobody.py`). No fix has been tried: the vote is kept because one old disk could bring back a Raft group of one. Nodes that all share a machine still hand nothing to each other.
