# U7130: job stays paused for a cancelled task

**Found by** a tester of 0.3.0. HANG, with no fault. A job with `--pause-on-error` gives its evaluations five seconds, and cancels those that are late. One had raised, and so was paused. Later the script has a `get` with a timeout of two seconds. Seen: nothing waits any more, and the script runs on. But the job is listed as paused for good, and no `get` of it ever times out again. Right: the job runs, and the timeout is raised. In the control the late evaluation is only slow.

**Cause.** A pause was a note that lasted until the next answer, whatever became of its step.

**Fix.** The note names its step. A cancelled step says that it has left. For one that was killed, whoever finds that it has a result says so: the script as it waits, a `get` that times out, or `resume`. Until one of those looks, the job is still listed as paused.

**Test.** `tests/bugs/mending/job_stays_paused_for_a_cancelled_task.py`.
