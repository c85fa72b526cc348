# O7601: `upwell wait` says that a listed job has expired

**Found by** a tester. A `wait` that began just as the job's result passed `--retention-s` gave status 1 and no output, and so did later ones.

**Cause.** The command chose between the result and the kept output before its driver held the result. A read of an expired ID is itself retained, and so passed for the result.

**Fix.** Such an entry does not count as readable, and a driver that meets the expiry falls back on the kept output.

**Test.** `tests/bugs/jobs/wait_says_a_listed_job_has_expired.py`.
