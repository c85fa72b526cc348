# O7070: list nodes ignores its address

**Found by** a tester of 0.3.0. A script that waits for a cluster to fill calls `ray.util.state.list_nodes(address=...)` without `init`. No fault. Seen: it starts a private node, and lists that one. Right: the three nodes at that address. The control calls `init` first.

**Cause, from reading.** `_as_ray/path/ray/util/state/__init__.py:106` and `:122` never read `address`.

**Fix.** None yet. The tester proposed: ask that address, as `list_actors` does.

**Test.** `tests/bugs/jobs/list_nodes_ignores_its_address.py`.
