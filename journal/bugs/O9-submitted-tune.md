# O9: a submitted Tune run ended when one node died

A run of Tune goes by files that its first attempt has changed, so it cannot be replayed, and the replay raised an error on
purpose.

**Found by** the audit of `d39d859`.

`Tuner.fit` now runs outside the script's history: its calls are on the worker's lease, and its inputs are not recorded. A replay does
it live, and goes on replaying afterwards. It resumes a run that this job began, which it finds in a file `.upwell-DRIVER` in the run's
storage. A first version hung, since the old run's placement groups kept their cores. They now have names, by which they are removed.

A replay that reaches any other run of Tune or Train submits the script anew, and ends with a result that names its successor. `upwell wait`
and `stop` follow on. After three crashes in a row, each within a minute, the job ends with the old error. A lost machine is no crash.
At first that was done for `Tuner.fit` too, so the calls before it were made twice.

The run's callbacks may write to a file that the script has open. A first try at replaying such a script overwrote that, since its place
in the file took no account of it. A replay now cuts the file back to where the run began, and writes the rest anew. If an earlier attempt
closed the file, it is left alone. So is one that is being changed in place, or whose descriptor has been given out.

**Threads, `tune.run` and Train** were started afresh too, and repeated their earlier calls. To a script's other threads, a run is now one wait of
the thread that makes it. `tune.run` is resumed as `Tuner.fit` is. Train goes on from the checkpoints under its name, which a replay has from its
recorded clock, and its result is logged so that a run that had ended is not made again.

That showed another bug. Train puts two of its actors on the head node, which here was the cluster's first. Once that had died, every run of Train hung.
What Ray's libraries ask to have on the head node now goes anywhere.

Tests: the `submitted_*tune*.py` and `submitted_train_script_repeats_calls.py` in `tests/bugs`, and two in `tests/ray_libraries/test_other_libraries.py`.

Cost: a search that had ended is loaded again by each replay, and its callbacks do not hear of its trials again. So a file that is
cut back lacks what they wrote of those. `tune.run` starts from the beginning if it is given an `Experiment`.

**A thread that a library started,** as in `ThreadPool`, was still started afresh. Its piece of work is a branch of the script's step, and now leaves that for the run, as the main thread
does. No savepoint is taken while any thread is in a run. Several may be at once, so a replay removes only the placement groups that were there before the first of them.
Test: `submitted_tune_script_searches_in_a_thread.py`.
