# R804: a race in Dask's threads or under uvloop kills its actor

**How it showed.** A plain actor's reply showed the order in which Dask's threads had finished, and it died in its replay. So did one with uvloop in a thread of its own. Tasks with those, or with Trio's threads, went on with other orders than they had reported.

**Found by** [the workloads on real libraries](../library-workloads.md), as `DaskThreads-actor-node`.

**What is known.** No warning said that a cut had been refused. Why none was used was not traced.

**Still open.** `tests/bugs/reruns/race_in_a_librarys_pool_kills_its_actor.py` shows it. No fix has been tried.
