# O7613: ended jobs last calls miss its named actor

**Found by** a tester. LOST, in silence, with no fault. A job ends with 0 while its learner has 19 saved calls of a second each. Each looks up the job's other actor by name. Both live on, but the name is freed after 10 s, though nobody wants it. So the last ten calls fail, and the job's output says nothing. Right: 20 lines, as with `--linger-s 100` (the control).

**Cause.** [O7606](O7606-ended-jobs-actor-keeps-its-name.md)'s fix freed the names after 10 s, whether or not anybody wanted them.

**Fix.** Only a job that has failed loses its names. What is left: a failed job's last calls may still miss them, and a job that has succeeded keeps a busy actor's name until `upwell delete` or the end of its time to linger.

**Test.** `tests/bugs/jobs/ended_jobs_last_calls_miss_its_named_actor.py`.
