# O7086: job cannot find itself

**Found by** a tester of 0.3.0. A job looks itself up by `get_job_info(ray.get_runtime_context().get_job_id())`, to name its results after its submission. No fault. On Ray `JobDetails.job_id` is that ID. Seen: "Job ... does not exist". A search of `list_jobs()` for it finds nothing. The control asks by the job's name.

**Cause, from reading.** `_as_ray/path/ray/job_submission.py:180` gives the driver's ID of 24 digits, and the runtime context another of 32.

**Fix.** None yet. The tester proposed: use one ID for both, or let the listing have the second too.

**Test.** `tests/bugs/jobs/job_cannot_find_itself.py`.
