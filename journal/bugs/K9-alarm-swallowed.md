# K9: the snapshot code swallowed what a signal handler raised

**How it showed.** With no fault, a long task that limited its trials by SIGALRM had four in 18 s that were never stopped.

**Found by** the audit of `d39d859`.

**Cause.** The engine interrupts a long step, on its own thread, to consider a savepoint. The user's handler ran inside that code, which took its `TimeoutError` for a failure of its own.

**Fix.** Python's handlers are put off while that code runs, and are called at its end (`_worker/snapshots/signals.py`). The kernel's actions are left as they are. An image now brings back the interval timers too.

**Tests.** `alarm_swallowed.py`.

**Cost.** A signal is handled as late as a capture takes, which is some milliseconds.
