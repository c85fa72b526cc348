# G240: an actor that had run Tune, or Dask on Ray, died in its replay

**How it showed.** Its call had returned, and its node died. The replay left out 32 of Tune's calls, or made Dask's in another order.

**Found by** a tester of the Python API.

**Cause.** These libraries' loops go by what is not recorded.

**Fix.** `Tuner.fit`, `tune.run`, Train's `fit` and `ray_dask_get` are [noise](R8-actor-dies-of-its-replay.md#what-cannot-be-recorded-is-noticed) in an actor, so it is checkpointed with its reply (`_as_ray/resuming.py`).

They share its limits: an actor with threads of its own needs a pickle. A Ray that is installed outside `site-packages` counts as the user's own code, and so do its threads, and such an actor did still die after Tune.
A death in the middle of `fit` raises, as before, since a run of Tune cannot be replayed. One in the middle of Dask's graph was not tried.

**Test.** `tests/bugs/extras/actor_that_has_run_tune_dies.py`, which tries neither `tune.run` nor Train.

**Cost.** A checkpoint for each such call. Not measured.
