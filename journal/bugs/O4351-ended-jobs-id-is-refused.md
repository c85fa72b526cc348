# O4351: a failed job was listed with an ID that `upwell wait` refused

**How it showed.** A job failed overnight. `upwell list jobs` showed it as `ended`, by 24 digits, and after a restart not at all.

**Cause.** The listing was made of what nodes had counted in memory, by driver.

**Fix.** Its driver's shard [keeps an entry](../jobs.md) for each job. Every command takes its name, its ID or its driver's.

**Test.** `jobs/ended_jobs_id_is_refused.py`.
