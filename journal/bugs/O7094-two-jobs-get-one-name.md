# O7094: two jobs get one name

**Found by** a tester of 0.3.0. A broken PROMISE. No fault. Two jobs are submitted with one `--name` at about the same time. One has a large `--working-dir`, and the other is brief. Both are accepted and listed under that name, so `logs`, `wait`, `stop` and `delete` reach only the later. One should be refused. With `--control` the second is submitted after the first, and is refused.

**Cause.** The claim in the registry ended with the script's actor. From then on only a look at the listing guarded the name, and that came early and ignored silent shards.

**Fix.** The job's shard keeps the claim until the job is deleted or dropped, and hands it to a new registry. Jobs that 0.3.0 submitted are still guarded only by the look.

**Test.** `tests/bugs/jobs/two_jobs_get_one_name.py`.

A second tester found it too: `tests/bugs/jobs/two_jobs_get_one_name_at_once.py`.
