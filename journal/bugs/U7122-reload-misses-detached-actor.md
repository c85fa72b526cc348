# U7122: reload misses detached actor

**Found by** a tester of 0.3.0. WRONG answer, silent. No fault. A job with `--pause-on-error` has a detached actor. The job pauses, a function that the actor calls is edited, and `upwell resume --reload` says "The job goes on, with the edits". The actor keeps the old code, and nothing says so. It should give [0, 1, 2, 30, 40, 50], or the reload should be refused. With `--control` the actor is not detached, and is right. If the bug is in that actor, its call does not pause either: the script does, and each `--reload` meets the same error.

**Cause.** A detached actor may outlive its job's notes, so it takes no edits, and nothing said that there was one.

**Fix.** Whoever makes one leaves a note, and an edit that it may use is refused. So it is for a deterministic actor. An error in a detached actor still does not pause it.

**Test.** `tests/bugs/mending/reload_misses_detached_actor.py`.
