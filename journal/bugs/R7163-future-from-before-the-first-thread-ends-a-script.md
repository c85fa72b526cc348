# R7163: future from before the first thread ends a script

**Found by** a tester of 0.3.0. LOST run: an ERROR ends the job; one death. A submitted script starts some evaluations as `ref.future()`, then starts its first thread, and reports at each step how many are done. After its node's death it ends with "its call number N, to add, was different". Right: it goes on, as it does if the thread was started before the futures were made (`--early`).

**Cause.** Only a future that is made in a turn is settled in one (concurrency/requests.py:42). An earlier one is still settled by the resolver's thread, at any moment. And once there are turns, replay/completions.py:75 no longer records `done`, `wait` or `as_completed`. Nothing calls that an escape.

**Fix.** To make a ref's future that is settled outside the turns is an escape, even before they have begun. It lasts until an image at rest, which waits for all such futures. The tester proposed to look only at those that are pending as the turns begin. That misses one which was done by then in the first run, and is not yet in a replay.

**Test.** `tests/bugs/concurrency/future_from_before_the_first_thread_ends_a_script.py`.
