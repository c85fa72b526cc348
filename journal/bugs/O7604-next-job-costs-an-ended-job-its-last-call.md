# O7604: next job costs an ended job its last call

**Found by** a tester. No fault. A script asks its learner, which has the one card, to write 22 shards, a second each, and ends with 0. The next job wants the card, so the ended job is parked. Once the next job has it nothing waits, so the ended job counts as running again, though its learner cannot start. Its time to linger runs out while it waits (an hour by default, 50 s here), and the saved calls are dropped. Right: the shards are written when the card is free. In the control there is no next job.

**Cause.** The job was let go on as soon as nothing waited, which is when the next job has taken the room. Its time counted from then.

**Fix.** A parked job's busy actors say what they would need, and it stays parked until each would fit. One that holds nothing and waits for room is parked too.

**Test.** `tests/bugs/jobs/next_job_costs_an_ended_job_its_last_call.py`.
