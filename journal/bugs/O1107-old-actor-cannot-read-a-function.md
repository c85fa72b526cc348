# O1107: an actor of the first release could not read a job's function

**How it showed.** The call failed with "Can't get attribute '_numbered'".

**Found by** the tester of the operator's tools.

**Cause.** The pickle of a definition that a worker has made named a function which that release lacks.

**Fix.** Its number is appended to its fingerprint, by way of a function that every release has.

**Test.** `upgrades/old_actor_cannot_read_a_jobs_function.py`.

**Cost.** None.
