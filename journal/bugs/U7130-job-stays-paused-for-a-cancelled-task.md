# U7130: job stays paused for a cancelled task

**Found by** a tester of 0.3.0. HANG, with no fault. A job with `--pause-on-error` gives its evaluations five seconds, and cancels those that are late. One had raised, and so was paused. Later the script has a `get` with a timeout of two seconds. Seen: nothing waits any more, and the script runs on. But the job is listed as paused for good, and no `get` of it ever times out again. Right: the job runs, and the timeout is raised. In the control the late evaluation is only slow.

**Cause, from reading.** A pause is a note that lasts until the next answer (_core/pauses.py:100), whatever becomes of its step. _worker/steps/mending.py:191 and crates/store/src/tables/sources.rs ask only whether there is such a note. So it must be after `ray.kill`.

**Fix.** None yet. The tester proposed: put the step's ID in the note, and count only notes whose step is unfinished. In the control the late evaluation is only slow.

**Test.** `tests/bugs/mending/job_stays_paused_for_a_cancelled_task.py`.
