# O17: a submitted script that sent itself SIGTERM was run again

It was taken for a crash. A `KeyboardInterrupt` gave the status 1, and `os.closerange` crashed the job, since it closed the worker's session.

A script that sends itself SIGTERM, SIGHUP, SIGINT or SIGQUIT, and has no handler for it, now ends with 128 plus the signal's number. So
does an uncaught `KeyboardInterrupt`. One whose handler passes on a signal that came from outside is still recovered, since its machine may
be going down. `os.closerange` passes over the descriptors that the engine had when the script began, or at its latest snapshot.

Tests: four cases of `test_a_job_ends_as_it_would_under_python`, and the two tests after it, in `tests/test_jobs.py`.

Cost: a script lists its descriptors twice for each snapshot.

## Still open

A signal that the kernel or a child sends, as for `signal.alarm` with no handler, cannot be told from a kill, and is a crash:
`tests/bugs/commands/submit_reruns_script_that_alarm_ends.py`. A loop of `os.close` over all numbers still closes the session.
