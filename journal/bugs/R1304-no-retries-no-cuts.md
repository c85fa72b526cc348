# R1304: a task with no retries had no cuts ahead of its changes

**Found by** the check of clients' records.

**How it showed.** After its node's death, such a task returned another key than its file had, or raised `NondeterminismError`.

**Cause.** It was exempt, as if it would never run again. But a machine's death costs no retry.

**Fix.** The exemption is gone.

**Tests.** The two `no_retries_*.py` in `tests/bugs`.

**Cost.** `max_retries=0` no longer makes native writes quicker.
