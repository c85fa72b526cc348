# O7080: parked job takes its cores back at once

**Found by** a tester of 0.3.0. HANG of the urgent job, for as long as the other runs. No fault. On 6 CPUs a job claims 2 and comes to hold 6, which "counts as more". A job with `--cpus 4 --priority 10` has it parked. But the parked job goes on in the very moment that the urgent one starts, and takes all six cores back. The urgent job is listed as running, and its four actors wait until the other job has ended. They should start within about 20 s. With `--control` the first job claims 6, stays parked, and they do.

**Cause.** A parked job was admitted again by its claim alone.

**Fix.** Its standing now has what it was charged as it was parked, and it waits for that much.

**Test.** `tests/bugs/jobs/parked_job_takes_its_cores_back_at_once.py`.
