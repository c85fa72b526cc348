# O7070: list nodes ignores its address

**Found by** a tester of 0.3.0. A script that waits for a cluster to fill calls `ray.util.state.list_nodes(address=...)` without `init`. No fault. Seen: it starts a private node, and lists that one. Right: the three nodes at that address. The control calls `init` first.

**Cause.** `list_nodes` and `list_placement_groups` never read `address`, and their first use of the API started a private node.

**Fix.** Unless the address is the process's own cluster, a child connects and asks, since a process has one session.

**Test.** `tests/bugs/jobs/list_nodes_ignores_its_address.py`.
