# O7606: ended jobs actor keeps its name

**Found by** a tester. No fault, default settings. A job's script fails while its named actor is in an endless loop. The job is submitted again 15 s later. The old actor now lives on for an hour with its name, so the new run raises ActorAlreadyExistsError. With `--reuse` (get_if_exists=True) it is handed the old, busy actor, and hangs. Right: the second run ends with 0, as it did before S7001's fix, and does with `--linger-s 10` (the control).

**Cause.** Since S7001's fix a busy actor lives on for the retention period, and gave way only for resources.

**Fix.** The names of a [failed](O7613-ended-jobs-last-calls-miss-its-named-actor.md) job's actors and groups are freed after 10 s, when 0.3.0 ended them, unless it has its own `--linger-s`. Their calls go on. A run that takes the old actor by `get_if_exists` within those seconds still gets it. To free a name only once it is wanted would spare the job's last tasks, but a lookup does not say who asks.

**Test.** `tests/bugs/jobs/ended_jobs_actor_keeps_its_name.py`.
