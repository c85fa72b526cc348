# X7054: job client shows secrets to other users

**Found by** a tester of 0.3.0. SECURITY. No fault. A program calls `JobSubmissionClient.submit_job` with a `runtime_env` whose `env_vars` hold an API key, as is usual on Ray. Another user of the machine, who has no key, reads that value in the list of processes. It should not be there: on Ray it goes in the body of a request. With `--control` the job is submitted by `upwell submit --env NAME`, which keeps the value off command lines.

**Cause, from reading.** python/upwell/_as_ray/path/ray/job_submission.py, `submit_job`, starts `upwell submit --runtime-env-json=...` with all of it as an argument. That stays in /proc until the command has started and has checked the name with every node.

**Fix.** None yet. The tester proposed: hand it over by a variable or a pipe.

**Test.** `tests/bugs/security/job_client_shows_secrets_to_other_users.py`.
