# O1706: `upwell stop` missed the work of a child that connected by address

**Found by** the tester of the clients.

**Cause.** A driver counted as part of a job only if it used its node's own socket.

**Fix.** Any other compares its cluster's members with that node's.

**Beside it,** from reading: `stop` signalled the script's PID seconds after it had learnt it, when a restarted node might have given that to another worker. It now looks for the job's mark first.

**Tests.** `tests/bugs/jobs/stop_leaves_work_of_child_with_address.py`, `tests/test_jobs.py`.

**Cost.** One short session more for such a child.
