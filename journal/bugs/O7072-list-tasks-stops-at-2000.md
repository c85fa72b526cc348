# O7072: list tasks stops at 2000

**Found by** a tester of 0.3.0. A program counts its backlog by `ray.util.state.list_tasks(limit=10_000)`, with 3,000 tasks on one node. No fault. Seen: 2,000, with no warning. Right: 3,000, or a word that it is cut short. The control has 1,500. The default `limit` is silent too.

**Cause.** A shard lists at most 2,000, and no listing told of that, or of a node or a shard that had not answered.

**Fix.** Every listing now names the nodes that are silent or crowded. `upwell list` says so on standard error. Python waits up to 30 s for a silent one, and then raises unless `raise_on_missing_output` is false. It warns when `limit` has cut it short.

**Test.** `tests/bugs/jobs/list_tasks_stops_at_2000.py`.
