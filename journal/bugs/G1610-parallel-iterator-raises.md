# G1610: `ray.util.iter` raises at the end of a shard

**Found by** review of the fix for [C1103](C1103-error-ends-a-loop.md), which brought it.

**Cause.** That module catches an actor's `StopIteration` around `get`, and now meets a plain `RayTaskError`.

**Still open.** The fix for C1103 stays, since that bug was silent. No way to have both has been tried. The test is `tests/bugs/clients/parallel_iterator_never_ends_well.py`.
