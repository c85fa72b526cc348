# O7082: urgent job waits for the job that it parked

**Found by** a tester of 0.3.0. HANG of two jobs, with an idle cluster. No fault. A training job has a named learner. An urgent evaluation job, which reads the weights from that learner, has the training parked. Its call then waits for the parked actor, which waits for the urgent job to end. Neither goes on until one is stopped. The call should be served, or raise. With `--control` the learner is detached, and both jobs go on. S6300 has the like for jobs without claims, and its advice is "Give them claims". These have claims.

**Cause.** A parked job's actor stayed suspended whoever called it.

**Fix.** It is brought back while another program's call is open, and leaves again afterwards, so each such call may cost a restore. If one call takes 45 s, it may need the rest of its job, and that goes on. To let the job go on at once was rejected: it would take back the cores that the urgent job is about to use.

**Test.** `tests/bugs/jobs/urgent_job_waits_for_the_job_that_it_parked.py`.
