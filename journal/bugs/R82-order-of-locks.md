# R82: a task's threads filled a list in another order in its replay

**How it showed.** Four threads fetched episodes and appended them to a list under a lock. The replay had each result at once, so its list was in the order of the threads. The task returned another batch than it had sent to its buffer.
So it did with a `SimpleQueue`, a `LifoQueue` or a `PriorityQueue`.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Of what a task's threads share, only a plain `queue.Queue` was recorded.

**Fix.** From a task's first thread on, the order in which its own code takes locks and puts to a `SimpleQueue` is recorded, and a replay keeps to it (`_worker/inputs/locks.py`). The other two queues are recorded as `Queue` is.

Threads that share memory with no lock, or only under a condition, still race, as [the documents](../../docs/replay.md#unrecorded-operations) say.

**Test.** `test_a_tasks_threads_take_locks_and_fill_queues_in_the_same_order_again`.

**Cost.** In a task that has started a thread, taking a lock costs 5 µs for the first 100,000 times, and 0.6 µs from then on.
A replay in which nobody comes to the next lock for 10 s, as when a cache was warm, lets its threads race from there.
