# G240: an actor that had run Tune, or Dask on Ray, died in its replay

**How it showed.** Its call had returned, and its node died. The replay left out 32 of Tune's calls, or made Dask's in another order.

**Found by** programs written to test the Python API.

**Cause.** These libraries' loops go by what is not recorded.

**Fix.** `Tuner.fit`, `tune.run`, Train's `fit` and `ray_dask_get` are [noise](R8-actor-dies-of-its-replay.md#what-cannot-be-recorded-is-noticed) in an actor, so it is checkpointed with its reply (`_as_ray/resuming.py`).

They share its limits: an actor with threads of its own needs a pickle.

**Test.** `tests/bugs/libraries/actor_that_has_run_tune_dies.py`, which tries neither `tune.run` nor Train.

**Cost.** A checkpoint for each such call. Not measured.

**Later.** Libraries that are installed outside `site-packages` count as the user's own code, and so do their threads. Such an actor still died after Tune: `tests/bugs/libraries/actor_has_run_tune_from_another_folder.py`.
It has come back since actors with threads have had [cuts](../state-with-outputs.md), and the net has been on.
To count Ray's own folder as a library was tried. That helped only if the packages that it uses were in `site-packages`, and was undone.

A death in the middle of `fit` raises, as [the guide](../../docs/ray-libraries.md) says. One in the middle of Dask's graph gave a warning that calls were left out, and the actor went on (one run).
