# K1409: a pickle missed what its actor had changed in a library's registry

**Found by** the tester of the listed bugs. It is a part of [K4](K4-pickle-is-trusted.md).

**How it showed.** An actor raised an episode's limit in Gymnasium's registry, or added a scheme to `urllib.parse`. After its node's death that was gone, in silence.

**Cause.** A pickle left out the globals of every known library.

**Fix.** It holds the changed entries of each public dict, list or set that the actor's code names, or that a library's function which it names does (`checkpoint/pickle/library_tables.py`).
Private tables are left out, since many describe the process itself, such as its threads. K4 stays open for those.

**Tests.** `pickles/chosen_pickle_forgets_a_time_limit.py` and `pickles/pickled_actor_loses_a_librarys_setting.py`.

**Cost.** Each pickle compares those tables with their fingerprints. Not measured.
