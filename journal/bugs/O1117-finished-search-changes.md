# O1117: a submitted script's search came back with other results

**How it showed.** After a death, a search that had ended gave its results in another order, or ran trials again. One that was halfway drew its first configurations again.

**Found by** the tester of the clients.

**Cause.** A replay resumed every search from Tune's files, even one that had ended, with the generators as they were at its beginning.

**Fix.** The result of a search is logged, and the script is saved as it ends. A search that is resumed draws from new seeds.
The log alone left a callback's list empty. So did the snapshot at first: on another node every cut of a script was refused, since it counted the files of the script's output among those that it must find unchanged.

**Test.** `libraries/finished_search_forgets_its_callbacks.py`, `libraries/finished_search_comes_back_in_another_order.py`, `libraries/resumed_search_draws_the_same_configs.py`.

**Cost.** A snapshot at the end of each run.
