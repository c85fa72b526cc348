# O7087: ray address of the dashboard is refused

**Found by** a tester of 0.3.0. A launcher has `RAY_ADDRESS=http://127.0.0.1:8265`, as Ray's guide to jobs advises, and makes a `JobSubmissionClient()`. No fault. Seen: `ConnectionError`, "is not a cluster's address", even if the client is given that URL too. The control has no such variable.

**Cause.** Only the argument was mapped, and not the variable.

**Fix.** Both are.

**Test.** `tests/bugs/jobs/ray_address_of_the_dashboard_is_refused.py`.
