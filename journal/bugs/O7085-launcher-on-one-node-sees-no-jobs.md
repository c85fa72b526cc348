# O7085: launcher on one node sees no jobs

**Found by** a tester of 0.3.0. A job is a sweep's launcher: it submits another by `JobSubmissionClient()`, and waits for it. The cluster has one node. No fault. Seen: `submit_job` raises "invalid value 'auto' for '--address'". `get_job_info` says that the job itself does not exist. The control has three nodes.

**Cause.** For a lone node the client took its socket, by which no jobs are listed.

**Fix.** It takes the node's endpoint whenever there is one. A worker looks that up at each use, since its cluster may have moved.

**Test.** `tests/bugs/jobs/launcher_on_one_node_sees_no_jobs.py`.
