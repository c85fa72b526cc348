# R96: harmless calls each waited for an image

**How it showed.** With no failure, a call took 70 ms and not 1 if it parsed XML, or gave away a `logging` record or its own `repr`. So did each call that a task made with one.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** All were taken for [noise](R8-actor-dies-of-its-replay.md#what-cannot-be-recorded-is-noticed). Expat draws a salt for each parser, since a worker's hash seed is fixed. A record has its thread's ID,
which is an address. And an address was noise each time that it was shown, though every replay from an image has the same one.

**Fix.** Expat's draws do not count. Nor does the thread's ID, or a live object's address in hex, once it has been shown and an image has followed. A pickle, a failed image or the task's end undoes that.
If another object has come to the same address, a replay may show another, as it did before: an actor goes on, and its driver is told. An `id` counts every time, since it may be a key.

**Test.** `tests/bugs/replay/harmless_calls_are_each_saved.py`.

**Cost.** What does differ in a replay still costs an image each time. On a crowded machine a call took 280 ms and not 4 if it replied with `pickle.dumps` of a tensor, which has its storage's address,
and 75 ms and not 1 if it encrypted by Fernet. A task that connected to DuckDB ahead of each call took 170 ms for each, and not 45.
