# R65: an actor whose calls handed work to a thread's event loop died in its replay

**How it showed.** An actor kept a loop in a thread, and its calls did `run_coroutine_threadsafe(...).result()` for ten coroutines each. Of twenty such actors, two died in their replays if those only slept, and all did if they awaited refs.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** The order of that loop's coroutines is not recorded ([R22](R22-threads-own-loop.md)). In a replay a call's turn came, and it waited for a coroutine that had first ended sooner. That one was waiting for a later turn.

**Fix.** The locks that such a loop takes for its futures are a library's, and once it is given work from outside it gives its turn up at each round (`_worker/overlap/own_loops.py`).
A replay that waits where it had not gives that loop its next turn early (`Turns.make_way`). Replies are still compared.

The first half alone made it worse for coroutines that take a lock: 19 actors of 20 died, where 9 had. And an early turn at first lasted into the loop's next wait, which hung one threaded actor in twenty. Now none of 320 dies or hangs.

**Test.** `tests/bugs/concurrency/calls_hand_work_to_a_threads_loop.py`.

**Cost.** Not measured.

## Its rounds are recorded

If its coroutines waited in several ways, as for a lock and for a `put`, a replay in another order came to one where it had come to the other. A trial that let that difference pass hung in six runs of six.

Such a loop now runs in turns, and each round is recorded with the callbacks and timers that it took in (`_worker/overlap/rounds.py`). A replay fires the timers early.
That lasts until a coroutine waits inside a library, or the loop has an executor, a socket or a callback from a library's thread. From there on it runs as described above.
A replay that comes to other rounds, as when its code polls something that is not recorded, takes that thread out of the turns. To give up the whole script instead ended five threaded actors of six.

**Test.** `tests/bugs/concurrency/threads_loop_mixes_locks_and_puts.py`. Of 48 actors whose replies showed the order of their coroutines, all came back twice.

**Cost.** A turn for each round, for at most 100,000 rounds. Not measured.

## Once rounds are not recorded

Such an actor now has [cuts](../state-with-outputs.md). The rest applies only if [no cut can be had](R540-no-cut-can-be-had.md).

Once its rounds are no longer recorded, a reply that shows their order, or coroutines that mix locks and `put`, can still end the actor: `tests/bugs/concurrency/threads_loop_with_an_executor_mixes_locks_and_puts.py`.
A library takes other rounds in a replay, where its answers are at hand. While even its first round was held to the record, 7 of 12 actors that used httpx died, and none had before. To record an executor's work there has not been tried.
