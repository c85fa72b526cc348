# S7002: submitted job is lost

**Found by** a tester of 0.3.0. `upwell submit` prints an ID and exits with 0, while its node dies. The job is never listed, and one with a claim never runs. Takes: one ordinary fault (any change of the shard's primary), in a window of milliseconds. Seen: eight lanes submit jobs with `--cpus` while their node dies again and again. A job that was given an ID is not listed, and has not run. `upwell wait ID` says "its constructor could not be run: this ID has expired". A whole run of promises/run.py lost one too. It needs no pause of the commands, but is rarer without. Right: every job that has an ID is listed, and runs.

**Cause.** `submit` (_commands/jobs.py) tells the shard of the job by three notices: `submitted`, `queued` and `runs` (python/src/jobs.rs, `notify`). A driver sends its submissions again to the next primary, but not its notices. Without any one of them the job is dropped when the command leaves (store/src/tables/jobs.rs, `note_departure`), or its ticket is never made. A job with no claim then runs, but is not listed (seen once). drivers_counts_are_lost.py has the same cause.

**Fix.** A driver's job notes, measures and warnings are logged requests now, which it keeps until they are confirmed and sends again to the next primary. `submit` waits for that before it prints the ID.

**Left.** The name by which a driver is listed is not sent again.

**Test.** `tests/bugs/jobs/submitted_job_is_lost.py`.
