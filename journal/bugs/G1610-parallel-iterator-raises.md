# G1610: `ray.util.iter` raised at the end of a shard

**Found by** review of the fix for [C1103](C1103-error-ends-a-loop.md), which brought it.

**Cause.** That module catches an actor's `StopIteration` around `get`, as any program may whose actor wraps an iterator. It met a plain `RayTaskError`.

**Fix.** `get` raises the signal's own class if that would reach an `except` clause or a `with` line which names it, by way of nothing but plain calls of Python functions. `_core/handlers.py` reads that from the callers' tables of handlers. `map(get, refs)` is no such call, even inside such a `try`. In any doubt the error stays a plain one, which is never silent.

**Tests.** `tests/bugs/libraries/parallel_iterator_never_ends_well.py`, `tests/test_errors.py`.

**Limits.** Python 3.10 has no such tables. There, and for an `await` or a renamed `get`, the error stays plain.

**Rejected.** No class matches `except StopIteration` without also ending a loop: both use one test. Giving Ray's own libraries another `get` would not help users' code.
