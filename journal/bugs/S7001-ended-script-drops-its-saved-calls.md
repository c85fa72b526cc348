# S7001: ended script drops its saved calls

**Found by** a tester of 0.3.0. LOST. It takes no fault, and default settings. The documents were changed to allow this. Seen: a submitted script hands thirty shards to a writer, asks a learner for one slow checkpoint, and ends with status 0. Ten seconds later both actors are ended. Two thirds of the shards, and the checkpoint, are never written. Right: all are, as with `--linger-s inf` (the control), as in 0.2.0, and as for the same script when it is not submitted.

**Cause.** `--linger-s` limits all that an actor has left, and not only a loop that never ends. `user/finished_job_keeps_its_cores` must stay right.

**Fix.** Busy actors go on until the retention period is over, and [give way to any work that wants their room](../jobs.md#actors-after-the-script). `stop` and `delete` end them.

**Test.** `tests/bugs/jobs/ended_script_drops_its_saved_calls.py`.
