# O1124: a job's groups and GPUs depended on the command that had submitted it

**How it showed.** A job's named group vanished, or its group kept every core after it. After Ctrl-C to `submit --wait`, its GPUs went to the next job.

**Found by** the tester of the operator's tools.

**Cause.** A program's groups were kept only while its driver was there, and an absent driver's resources were lent. A job's driver is only its submitter.

**Fix.** Groups are kept for as long as the program has an open orphan set, from format 37 on. A submitter is not absent while its script runs.

**Test.** `jobs/ended_jobs_group_keeps_every_core.py`, `jobs/jobs_named_group_vanishes.py`, `jobs/interrupted_submit_gives_jobs_gpus_away.py`.

**Cost.** None.
