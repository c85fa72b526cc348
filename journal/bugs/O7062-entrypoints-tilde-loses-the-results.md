# O7062: entrypoints tilde loses the results

**Found by** a tester of 0.3.0. `submit_job(entrypoint="python train.py --out ~/runs")`, which on Ray a shell expands. No fault. Seen: the job has SUCCEEDED, and its weights are in a folder named `~` inside its temporary copy of the `working_dir`, which a later job sweeps away. Right: they are in the home folder, or the job is refused. The control spells the path out.

**Cause, from reading.** `_as_ray/path/ray/job_submission.py:167` looks only for `$` and a backquote.

**Fix.** None yet. The tester proposed: refuse, or expand, an unquoted `~` that begins a word.

**Test.** `tests/bugs/jobs/entrypoints_tilde_loses_the_results.py`.
