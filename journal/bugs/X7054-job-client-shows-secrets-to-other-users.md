# X7054: job client shows secrets to other users

**Found by** a tester of 0.3.0. SECURITY. No fault. A program calls `JobSubmissionClient.submit_job` with a `runtime_env` whose `env_vars` hold an API key, as is usual on Ray. Another user of the machine, who has no key, reads that value in the list of processes. It should not be there: on Ray it goes in the body of a request. With `--control` the job is submitted by `upwell submit --env NAME`, which keeps the value off command lines.

**Cause.** `submit_job` gave the whole `runtime_env` to `upwell submit` as an argument.

**Fix.** It goes by standard input (`--runtime-env-json -`), and from the command to its driver by an unnamed file. The script's own arguments are still on a command line, as they are on Ray.

**Test.** `tests/bugs/security/job_client_shows_secrets_to_other_users.py`.
