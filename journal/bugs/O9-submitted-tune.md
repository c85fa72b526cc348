# O9: a submitted Tune run ended when one node died

A run of Tune goes by files that its first attempt has changed, so it cannot be replayed, and the replay raised an error on
purpose.

`Tuner.fit` now runs outside the script's history: its calls are on the worker's lease, and its inputs are not recorded. A replay does
it live, and goes on replaying afterwards. It resumes a run that this job began, which it finds in a file `.upwell-DRIVER` in the run's
storage. A first version hung, since the old run's placement groups kept their cores. They now have names, by which they are removed.

A replay that reaches any other run of Tune or Train submits the script anew, and ends with a result that names its successor. `upwell wait`
and `stop` follow on. After three crashes in a row, each within a minute, the job ends with the old error. A lost machine is no crash.
At first that was done for `Tuner.fit` too, so the calls before it were made twice.

The run's callbacks may write to a file that the script has open. A first try at replaying such a script overwrote that, since its place
in the file took no account of it. A replay now cuts the file back to where the run began, and writes the rest anew. If an earlier attempt
closed the file, it is left alone.

Tests: the `submitted_tune_*.py` in `tests/bugs/commands`, and two in `tests/ray_libraries/test_other_libraries.py`.

Cost: a search that had ended is loaded again by each replay, and its callbacks do not hear of its trials again. So a file that is
cut back lacks what they wrote of those. `tune.run`, and a run of Train that has no name, start from the beginning.

## Still open

A script that is started afresh does again what it did before its run, calls included. That is so for `tune.run` and Train, and for a
script that has threads of its own, or a file that cannot be cut back, when it calls `Tuner.fit`:
`tests/bugs/commands/submitted_tune_script_with_thread_repeats_calls.py`. That is a file which is being changed in place, or whose
descriptor has been given out. The threads' turns are recorded among the run's own waits, which a replay does not repeat.
