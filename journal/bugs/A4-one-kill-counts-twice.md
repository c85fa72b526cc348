# A4: one kill was counted several times

**How it showed.** All of a node's workers were killed at one stroke. An actor with `max_restarts=1` died for good, and tasks failed with "died 4 time(s)".

**Found by** the audit of `d39d859`.

**Cause.** The node heard of the deaths one by one, handed the job to an idle worker that was already dead, and charged it again.

**Fix.** A worker says when it begins a task, a constructor, a restore, or a call that cannot afford a wrong charge. A death counts only against
what has begun. The guard that waited for a newly forked worker is gone, and the test bed no longer stops the node while it kills workers.

**Tests.** `tests/bugs/steps/one_kill_uses_two_restarts.py` and `one_kill_uses_up_all_retries.py`.

**Cost.** The request `Op::Begin` is new: one more write for each task that is not in a bundle, and for each call of a threaded or async actor. It is not logged.

## Workers that are killed one after another

Over some tenths of a second, that still cost a task or an actor several retries, since each retry began on a worker whose turn had yet to come.
It is the likely cause of [the broken run](../audits.md#the-promise-check) on `6bd9f41`, where two such sweeps were charged as four deaths.

A job whose worker has died now gets only a worker that was asked for afterwards (`scheduler/src/pool.rs`), and so is on no earlier list. What is charged has
not changed, so `max_retries` ends a task that is always killed just as soon. The test is `slow_kill_uses_up_all_retries.py`. It costs each retry a fork.
