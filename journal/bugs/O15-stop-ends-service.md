# O15: `upwell stop JOB` ended the actors of a detached actor

A service kept its data in actors of its own. Stopping a job that had used it killed those, and its tasks, whoever had started
the service. The fix of [O7](O7-stop-job.md) ended all that had the job's driver, and a call lends its driver to whatever it makes.

**Found** during the work on these fixes. The check that showed it is not recorded.

A job now knows whether it is a detached actor or descends from one, and `stop` is not shown those. The special case for a
detached actor that submits tasks for ever is gone.

Test: `tests/bugs/jobs/stop_kills_workers_of_a_service.py`.

Cost: a byte in each job (`Job::is_detached`). A task that a service has started for the job goes on, unless the job's call is still open.
