# O7061: stopped job cannot save

**Found by** a tester of 0.3.0. A script saves its state when it gets SIGTERM, and `stop_job` stops it. No fault. Ray's `stop_job` sends SIGTERM, and kills 3 s later. No page lists a difference. Seen: neither the handler nor `finally` nor `atexit` runs, so nothing is saved. `upwell stop` is the same. Right: the file is there. The control sends the script SIGTERM itself.

**Cause.** `upwell stop` sent only signals of Upwell's own, which ended the script from another thread.

**Fix.** If the script has set a handler for SIGTERM, the first of those raises SIGTERM in it. Its actors stay until it has ended, or for the 5 s until the second. Its status is 1 whatever it exits with, so that a stopped run never passes for a finished one.

**Test.** `tests/bugs/jobs/stopped_job_cannot_save.py`.
