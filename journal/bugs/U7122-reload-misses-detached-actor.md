# U7122: reload misses detached actor

**Found by** a tester of 0.3.0. WRONG answer, silent. No fault. A job with `--pause-on-error` has a detached actor. The job pauses, a function that the actor calls is edited, and `upwell resume --reload` says "The job goes on, with the edits". The actor keeps the old code, and nothing says so. It should give [0, 1, 2, 30, 40, 50], or the reload should be refused. With `--control` the actor is not detached, and is right. If the bug is in that actor, its call does not pause either: the script does, and each `--reload` meets the same error.

**Cause, from reading.** python/upwell/actor.py:106 clears a detached actor's `mark`, and _worker/run/library.py:102 makes no `Mender` without one.

**Fix.** None yet. The tester proposed: refuse the reload if the job has made a detached actor, or warn as for deterministic actors, and say so in jobs.md.

**Test.** `tests/bugs/mending/reload_misses_detached_actor.py`.
