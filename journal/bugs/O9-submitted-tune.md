# O9: a submitted Tune run ended when one node died

A run of Tune goes by files that its first attempt has changed, so it cannot be replayed, and the replay raised an error on
purpose.

Now a replay that reaches Tune or Train submits the script anew, and ends with a result that names its successor. The old run's
actors end with their handles. `upwell wait` and `stop` follow on. `Tuner.fit` resumes a run that this job began, which it finds
in a file `.upwell-DRIVER` in the run's storage. After four lives in a row of under a minute, the job ends with the old error.
A first version hung, since the old run's placement groups kept their cores. They now have names, by which they are removed.

Tests: `tests/bugs/commands/submitted_tune_run_dies_with_node.py`, and two in `tests/ray_libraries/test_other_libraries.py`.

Cost: what the script did before its run is done again, calls included, with a warning that the replay differed. `tune.run`, and a
run of Train that has no name, start from the beginning.
