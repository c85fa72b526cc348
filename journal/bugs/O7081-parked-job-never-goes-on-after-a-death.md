# O7081: parked job never goes on after a death

**Found by** a tester of 0.3.0. HANG, with an idle cluster. One ordinary fault. A training job claims the whole cluster of 8 CPUs, and has six actors. It is parked for an urgent job, and meanwhile one of the four machines dies. The urgent job ends. The training stays parked until that machine is replaced, though all of its actors fit on the 6 CPUs that are left and nothing else runs. It should go on. With `--control` the same machine dies a little later, once the job has gone on, and the training carries on.

**Cause.** A parked job was admitted as a new one is, by its whole claim.

**Fix.** It waits for no more than the cluster has left beside other programs, as it would have gone on had it been running at the death.

**Test.** `tests/bugs/jobs/parked_job_never_goes_on_after_a_death.py`.
