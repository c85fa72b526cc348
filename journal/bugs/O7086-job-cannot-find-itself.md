# O7086: job cannot find itself

**Found by** a tester of 0.3.0. A job looks itself up by `get_job_info(ray.get_runtime_context().get_job_id())`, to name its results after its submission. No fault. On Ray `JobDetails.job_id` is that ID. Seen: "Job ... does not exist". A search of `list_jobs()` for it finds nothing. The control asks by the job's name.

**Cause.** The listing had only the driver's ID. The runtime context's is random, since two clusters may give drivers the same.

**Fix.** The job's shard is told that one too. It is `job_id` in the listing, and every command takes it.

**Test.** `tests/bugs/jobs/job_cannot_find_itself.py`.
