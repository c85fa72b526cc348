# O7073: recovered launcher submits its trials again

**Found by** a tester of 0.3.0. A job is a sweep's launcher. It has submitted three trials by `submit_job`, and those calls have returned. Its machine dies before its next snapshot. It takes one ordinary fault. Seen: the replay submits trials again, mostly under new names, and they run a second time. In other runs the launcher fails, with "the name is taken" or "this driver was away" (a guess: a snapshot held the command half way, as in C1708). Right: each trial runs once, as it did in one run where the script itself ran `upwell submit`. The control kills nothing.

**Cause.** The client ran its commands from Upwell's own code, whose requests are not logged.

**Fix.** Each is a logged request, and the job's name is recorded. Ahead of a change the log notes which job has that name, so an attempt that finds the change begun can tell from the listing whether it was made. `tail_job_logs` is still not recorded.

**Test.** `tests/bugs/jobs/recovered_launcher_submits_its_trials_again.py`.
