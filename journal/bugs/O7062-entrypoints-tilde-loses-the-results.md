# O7062: entrypoints tilde loses the results

**Found by** a tester of 0.3.0. `submit_job(entrypoint="python train.py --out ~/runs")`, which on Ray a shell expands. No fault. Seen: the job has SUCCEEDED, and its weights are in a folder named `~` inside its temporary copy of the `working_dir`, which a later job sweeps away. Right: they are in the home folder, or the job is refused. The control spells the path out.

**Cause.** The entrypoint was split as a shell would, and then searched for a few things that a shell would have done.

**Fix.** `_as_ray/entrypoints.py` takes only unquoted characters that are known to mean nothing to a shell, and refuses the rest by name. To expand `~` was rejected: Ray's shell has the home of the cluster's user, and not the submitter's.

**Test.** `tests/bugs/jobs/entrypoints_tilde_loses_the_results.py`. `tests/test_ray_operations.py` compares its words with bash's.
