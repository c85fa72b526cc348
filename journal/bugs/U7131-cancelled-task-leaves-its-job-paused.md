# U7131: cancelled task leaves its job paused

**Found by** a tester of 0.3.0. HANG, and a WRONG listing. No fault. In a job with `--pause-on-error` one task of a batch raises and is paused. The script takes it for a straggler after `wait(timeout=...)`, cancels it and goes on. Nothing is paused any more, but the job stays listed as paused, and no `get` of it times out: `get(timeout=2)` of a slow task is still waiting after 60 s. It should raise GetTimeoutError. `upwell resume` ends the state. With `--control` the straggler is only slow, and the `get` times out.

**Cause.** That of U7130.

**Fix.** That of U7130.

**Test.** `tests/bugs/mending/cancelled_task_leaves_its_job_paused.py`.
