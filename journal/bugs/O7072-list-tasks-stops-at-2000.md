# O7072: list tasks stops at 2000

**Found by** a tester of 0.3.0. A program counts its backlog by `ray.util.state.list_tasks(limit=10_000)`, with 3,000 tasks on one node. No fault. Seen: 2,000, with no warning. Right: 3,000, or a word that it is cut short. The control has 1,500. The default `limit` is silent too.

**Cause, from reading.** A node lists at most 2,000 (`node/src/shard/inspection.rs:17`), and `watch/src/listing.rs:274` gives Python no sign that there are more, as `upwell list` has.

**Fix.** None yet. The tester proposed: pass that on, and raise unless `raise_on_missing_output=False`.

**Test.** `tests/bugs/jobs/list_tasks_stops_at_2000.py`.
