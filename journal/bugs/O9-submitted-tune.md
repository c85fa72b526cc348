# O9: a submitted Tune run ended when one node died

A run of Tune goes by files that its first attempt has changed, so it cannot be replayed, and the replay raised an error on
purpose.

Now a replay that reaches Tune or Train submits the script anew, and ends with a result that names its successor. The old run's
actors end with their handles. `upwell wait` and `stop` follow on. `Tuner.fit` resumes a run that this job began, which it finds
in a file `.upwell-DRIVER` in the run's storage. After three crashes in a row, each within a minute, the job ends with the old error.
A lost machine is no crash. The script records that it has reached Tune, so a later attempt passes the job on at once.
A first version hung, since the old run's placement groups kept their cores. They now have names, by which they are removed.

Tests: the two `submitted_tune_run_*.py` in `tests/bugs/commands`, and two in `tests/ray_libraries/test_other_libraries.py`.

Cost: `tune.run`, and a run of Train that has no name, start from the beginning.

## Still open

What the script did before its run is done again, calls included: `tests/bugs/commands/submitted_tune_script_repeats_calls.py`.
Its successor is a new job, with no history. To replay as far as the run and then go on, a step would have to drop the rest of its
history, which only grows. Running the search in an actor of its own would keep its callbacks from the script's variables.
