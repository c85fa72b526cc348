# O7082: urgent job waits for the job that it parked

**Found by** a tester of 0.3.0. HANG of two jobs, with an idle cluster. No fault. A training job has a named learner. An urgent evaluation job, which reads the weights from that learner, has the training parked. Its call then waits for the parked actor, which waits for the urgent job to end. Neither goes on until one is stopped. The call should be served, or raise. With `--control` the learner is detached, and both jobs go on. S6300 has the like for jobs without claims, and its advice is "Give them claims". These have claims.

**Cause, from reading.** `may_suspend` (crates/store/src/tables/absences.rs) keeps a parked job's actor suspended whoever calls it, even one that holds no core. The search for deadlocks looks only at requests for room.

**Fix.** None yet. The tester proposed: serve other programs' calls to a parked job's actor, at least if it holds nothing. Or else let that job go on, as after a minute.

**Test.** `tests/bugs/jobs/urgent_job_waits_for_the_job_that_it_parked.py`.
