# O1715: a node whose ID was taken waited in silence

**Found by** the tester of the operator's tools, as a lead.

**Cause.** Waiting is right, since it may replace a node that is not yet known to be dead. But nothing said so.

**Fix.** A node with an empty folder names the other's address as it starts.

**Test.** `tests/bugs/membership/node_with_a_taken_id_says_nothing.py`.
