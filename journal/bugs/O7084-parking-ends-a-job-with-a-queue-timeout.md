# O7084: parking ends a job with a queue timeout

**Found by** a tester of 0.3.0. ERROR that ends a job, with no fault. A simulator puts an episode into a `ray.util.queue.Queue` every 20 s, and the script takes each with `get(timeout=35)`. An urgent job of 25 s parks it. Seen: `Queue.get` raises `Empty`, and the job fails. With five episodes a second and a timeout of 20 s, it did so in 3 runs of 4. Right: it ends with all its episodes. The control has no urgent job.

**Cause, from reading.** The queue's actor keeps that time itself (util/queue.py:252), by a clock that runs on. Only the timeouts that a node keeps are held (crates/node/src/shard/placement/parking.rs:49). It ran out while a job was paused too (seen once). From reading, so does `put`'s.

**Fix.** None yet. The tester proposed: hold the queue's timeouts too, or stop a parked job's monotonic clock.

**Test.** `tests/bugs/jobs/parking_ends_a_job_with_a_queue_timeout.py`.
