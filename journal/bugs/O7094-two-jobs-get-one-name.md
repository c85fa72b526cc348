# O7094: two jobs get one name

**Found by** a tester of 0.3.0. A broken PROMISE. No fault. Two jobs are submitted with one `--name` at about the same time. One has a large `--working-dir`, and the other is brief. Both are accepted and listed under that name, so `logs`, `wait`, `stop` and `delete` reach only the later. One should be refused. With `--control` the second is submitted after the first, and is refused.

**Cause, from reading.** The listing is checked before the folder is packed (crates/cli/src/jobs.rs:67), and the claim that settles a race lasts only while the other script's actor lives (`new_host`, python/upwell/_commands/script.py). `--pip` widens the gap to the length of an installation.

**Fix.** None yet. The tester proposed: look at the listing again once the name has been claimed.

**Test.** `tests/bugs/jobs/two_jobs_get_one_name.py`.

A second tester found it too: `tests/bugs/jobs/two_jobs_get_one_name_at_once.py`.
