# O7073: recovered launcher submits its trials again

**Found by** a tester of 0.3.0. A job is a sweep's launcher. It has submitted three trials by `submit_job`, and those calls have returned. Its machine dies before its next snapshot. It takes one ordinary fault. Seen: the replay submits trials again, mostly under new names, and they run a second time. In other runs the launcher fails, with "the name is taken" or "this driver was away" (a guess: a snapshot held the command half way, as in C1708). Right: each trial runs once, as it did in one run where the script itself ran `upwell submit`. The control kills nothing.

**Cause, from reading.** `_as_ray/path/ray/job_submission.py:151` runs the command from Upwell's own code, for which `_worker/replay/outside.py:454` logs nothing. By reading, `stop_job`, `delete_job` and `get_job_logs` are made again too.

**Fix.** None yet. The tester proposed: log these calls as requests. Send a recorded token too, so that one which was under way finds its own job.

**Test.** `tests/bugs/jobs/recovered_launcher_submits_its_trials_again.py`.
