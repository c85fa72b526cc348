# O7061: stopped job cannot save

**Found by** a tester of 0.3.0. A script saves its state when it gets SIGTERM, and `stop_job` stops it. No fault. Ray's `stop_job` sends SIGTERM, and kills 3 s later. No page lists a difference. Seen: neither the handler nor `finally` nor `atexit` runs, so nothing is saved. `upwell stop` is the same. Right: the file is there. The control sends the script SIGTERM itself.

**Cause, from reading.** `_commands/jobs.py:129` sends signals of Upwell's own, and `script.py:300` ends the process from another thread.

**Fix.** None yet. The tester proposed: if the script has a handler for SIGTERM, call that first, and give it a few seconds.

**Test.** `tests/bugs/jobs/stopped_job_cannot_save.py`.
