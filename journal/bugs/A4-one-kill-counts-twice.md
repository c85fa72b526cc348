# A4: one kill was counted several times

**How it showed.** All of a node's workers were killed at one stroke. An actor with `max_restarts=1` died for good, and tasks failed with "died 4 time(s)".

**Cause.** The node heard of the deaths one by one, handed the job to an idle worker that was already dead, and charged it again.

**Fix.** A worker says when it begins a task, a constructor, a restore, or a call that cannot afford a wrong charge. A death counts only against
what has begun. The guard that waited for a newly forked worker is gone, and the test bed no longer stops the node while it kills workers.

**Tests.** `tests/bugs/retries/one_kill_uses_two_restarts.py` and `one_kill_uses_up_all_retries.py`.

**Cost.** The request `Op::Begin` is new: one more write for each task that is not in a bundle, and for each call of a threaded or async actor. It is not logged.

## Still open

Workers that are killed one after another, over some tenths of a second, still cost a task several retries: each retry begins on a warm worker whose turn has yet to come
(`tests/bugs/retries/slow_kill_uses_up_all_retries.py`). That is the likely cause of [the one broken run](../../docs/audit.md#the-promise-check) on `6bd9f41`, where two such sweeps were charged as four deaths.
No fix has been tried. What is left to try is to give the retry of a killed task only a worker that was forked after the death.
