# O7088: long lock file cannot be submitted

**Found by** a tester of 0.3.0. `submit_job` is given a requirements file with 1,800 hashes, as `uv export` or `pip-compile --generate-hashes` may write. No fault. Seen: `OSError: [Errno 7] Argument list too long`. `upwell submit --pip` takes the same file. The control has 100 hashes.

**Cause.** Linux allows 128 kB for one argument or variable, and the environment passed through one of each.

**Fix.** That of [X7054](X7054-job-client-shows-secrets-to-other-users.md).

**Test.** `tests/bugs/jobs/long_lock_file_cannot_be_submitted.py`.
