# O1900: a resumed search gave its script other random numbers

**Found by** the tester of the clients. The fix for [O1117](O1117-finished-search-changes.md) had brought it.

**How it showed.** A seeded script lost its node during a grid search, and then split its data otherwise than with no death. One that called `Tuner.restore` itself still drew its first configurations again.

**Cause.** Tune draws from the global generators, and saves neither. To keep a resumed search from repeating itself, they were seeded afresh.

**Fix.** Their states are saved with the search's own. Another process of the same job that resumes it, by whatever way, takes them over.

**Tests.** `libraries/resumed_search_reseeds_the_script.py` and `libraries/resumed_search_draws_the_same_configs.py`.

**Cost.** 13 kB more in a search's state file.
