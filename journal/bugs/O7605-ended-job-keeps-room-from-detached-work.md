# O7605: ended job keeps room from detached work

**Found by** a tester. No fault, default settings. A job has ended, and has left an actor in an endless loop on both CPUs. The next job makes a detached actor (or, with `--group`, a detached placement group) that needs them. The ended job is never parked for it, so it waits for an hour. With `--restart` nothing is detached, but the old actor has recovery="restart" and a custom resource, as it might a GPU. Right: the next job ends, as before S7001's fix, and as with `--linger-s 10` (the control).

**Cause.** What waits for room was listed for the search for deadlocks, which leaves out detached work. And an actor with no history lends only its cores, while parked time never counts.

**Fix.** Detached work asks too. If an actor with no history still has what is wanted a minute after its job was parked, that job's actors are ended, and its output names them. That drops their saved calls, so `--linger-s` turns it off.

**Test.** `tests/bugs/jobs/ended_job_keeps_room_from_detached_work.py`.
