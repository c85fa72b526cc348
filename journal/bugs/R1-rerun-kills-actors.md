# R1: a re-run that differed killed the actors that its task had made

A task logged its CPU time and then made a detached store. After its node died, the name led to an empty store, and 50 acknowledged rows were gone.

**Found by** the audit of `d39d859`.

**Cause.** At the first difference the history *forked*: the rest was dropped, and every actor made in it was killed. That assumed that nobody
else could reach them, which is false of a name, and of a handle that was passed on.

**Fix.** A history only grows, as [R2](R2-calls-applied-twice.md) tells. `Record::Fork` and `Kill::Abandoned` are gone. A re-run is given the
actor that it made before, even if the constructor's arguments differ. One with a name is found by that name, from any line.

**Tests.** `tests/bugs/objects/rerun_kills_detached_actor.py`, and in `tests/recovery/test_divergence.py` the re-run that is given its actors and its group.

**Cost.** An actor that the re-run does not ask for again keeps its resources until the task ends. The log's format changed.
