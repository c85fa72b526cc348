# O7084: parking ends a job with a queue timeout

**Found by** a tester of 0.3.0. ERROR that ends a job, with no fault. A simulator puts an episode into a `ray.util.queue.Queue` every 20 s, and the script takes each with `get(timeout=35)`. An urgent job of 25 s parks it. Seen: `Queue.get` raises `Empty`, and the job fails. With five episodes a second and a timeout of 20 s, it did so in 3 runs of 4. Right: it ends with all its episodes. The control has no urgent job.

**Cause.** The queue's actor kept the time itself, and only the timeouts that a node keeps were held.

**Fix.** When one runs out in a job, the actor asks its node when that job's timeouts begin to count, and waits on if need be. To stop the job's clock would cover `asyncio.wait_for` too, but would make every clock of a parked job lie.

**Test.** `tests/bugs/jobs/parking_ends_a_job_with_a_queue_timeout.py`.
