# R65: an actor whose calls handed work to a thread's event loop died in its replay

**How it showed.** An actor kept a loop in a thread, and its calls did `run_coroutine_threadsafe(...).result()` for ten coroutines each. Of twenty such actors, two died in their replays if those only slept, and all did if they awaited refs.

**Cause.** The order of that loop's coroutines is not recorded ([R22](R22-threads-own-loop.md)). In a replay a call's turn came, and it waited for a coroutine that had first ended sooner. That one was waiting for a later turn.

**Fix.** The locks that such a loop takes for its futures are a library's, and once it is given work from outside it gives its turn up at each round (`_worker/overlap/own_loops.py`).
A replay that waits where it had not gives that loop its next turn early (`Turns.make_way`). Replies are still compared.

The first half alone made it worse for coroutines that take a lock: 19 actors of 20 died, where 9 had. And an early turn at first lasted into the loop's next wait, which hung one threaded actor in twenty. Now none of 320 dies or hangs.

**Test.** `tests/bugs/reruns/calls_hand_work_to_a_threads_loop.py`.

**Cost.** Not measured.

## Still open

If its coroutines wait in several ways, as for a lock and for a `put`, a replay in another order comes to one where it had come to the other, and the actor is ended: `tests/bugs/reruns/threads_loop_mixes_locks_and_puts.py`.
A trial that let that difference pass hung in six runs of six. Left to try: record that loop's order, as a call's own is. A replay would then have to fire its timers early, or take as long as the actor had lived.
