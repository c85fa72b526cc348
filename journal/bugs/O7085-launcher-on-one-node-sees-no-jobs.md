# O7085: launcher on one node sees no jobs

**Found by** a tester of 0.3.0. A job is a sweep's launcher: it submits another by `JobSubmissionClient()`, and waits for it. The cluster has one node. No fault. Seen: `submit_job` raises "invalid value 'auto' for '--address'". `get_job_info` says that the job itself does not exist. The control has three nodes.

**Cause, from reading.** For a lone node `_as_ray/listings.py:31` gives its socket, by which `watch/src/listing.rs:267` lists no jobs. The client then falls back on `UPWELL_ADDRESS`, which in a job is "auto".

**Fix.** None yet. The tester proposed: use the node's own endpoint whenever it has one.

**Test.** `tests/bugs/jobs/launcher_on_one_node_sees_no_jobs.py`.
