# R804: a race in Dask's threads or under uvloop kills its actor

**How it showed.** A plain actor's reply showed the order in which Dask's threads had finished, and it died in its replay. So did one with uvloop in a thread of its own. Tasks with those, or with Trio's threads, went on with other orders than they had reported.

**Found by** [the workloads on real libraries](../library-workloads.md), as `DaskThreads-actor-node`.

**Cause.** No cut was asked for. A library's threads take no turns, and the net notices only native ones.

**Fix.** [Every thread of Python's brings cuts](../no-output-without-a-cut.md#pythons-threads). So does a future's callback, and a ref that is awaited on a loop which runs its own rounds, as uvloop does.

**Tests.** `race_in_a_librarys_pool_kills_its_actor.py` and `tests/recovery/test_races.py`. uvloop itself is not among the tests' packages. Six cases with it passed once.

**Cost.** A short task that starts a thread and then makes a call takes tens of times as long as it did.

**It stayed open** for a task's threads that only wait for refs, as the main job's do. If it shows their order, its replay now raises.

To close that was weighed again. The main job's waiters really race: they append to lists, and read clocks that its result shows. So no narrower rule tells them from a program's whose order matters.
Their order alone would not be enough either, since a replay would need the main thread's place at each wake-up. That leaves cuts for the main job, or turns for tasks. Neither was built.

**Second fix.** The exemption is narrower. A waiter must have taken its work from a `SimpleQueue`, and have a held lock at hand by which to pass the result on. Any other thread that waits for a ref brings cuts (`waiting_threads_fail_their_task.py`).

**Still open** for a waiter that also shares its order in another way: `concurrency/waiters_with_locks_share_their_order.py`.
