# O7088: long lock file cannot be submitted

**Found by** a tester of 0.3.0. `submit_job` is given a requirements file with 1,800 hashes, as `uv export` or `pip-compile --generate-hashes` may write. No fault. Seen: `OSError: [Errno 7] Argument list too long`. `upwell submit --pip` takes the same file. The control has 100 hashes.

**Cause, from reading.** `_as_ray/path/ray/job_submission.py:86` puts the file's lines into one argument, and Linux allows 128 kB for one. So it does with `env_vars`, which any user of the machine can then read for a moment. `cli/src/jobs.rs:83` has the same limit, in a variable.

**Fix.** None yet. The tester proposed: pass the environment through a pipe or a private file.

**Test.** `tests/bugs/jobs/long_lock_file_cannot_be_submitted.py`.
