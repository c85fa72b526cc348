# C2: a ref or a handle expired while a worker still had it

**How it showed.** A task kept a `put` or an actor in a global, and the next task there got `ObjectExpiredError` or
`ActorDiedError`. A living actor lost each ref that its checkpoint left out.

**Found by** the audit of `d39d859`.

**Cause.** Only the step held what it made or read, and that hold ended with the task or at the next checkpoint.

**Fix.** The lease counts every ref in the process. Before a task finishes or a checkpoint is sent, it takes a hold on each that
is still there. Two kinds are left out: an actor's own handle, and what came inside code, which holds it whenever it runs. Since
garbage now holds things too, a worker that falls idle with such holds collects it.

**Tests.** `tests/bugs/objects/ref_cached_in_worker_expires.py`, `actor_cached_in_worker_dies.py`,
`ref_left_out_of_checkpoint_expires.py`, and `test_a_handle_in_a_finished_tasks_garbage_does_not_keep_its_actor`.

**Cost.** A task that has refs inside its arguments or results logs a hold and a release more. Not measured.

**What came inside code expired too**, if a task left it in a module or with a thread, and the function's maker then dropped both.
Holding it while the code is cached would keep captured values and actors alive, and not caching such code would empty its globals between tasks.
So the worker counts the references to each object of the code's that leads to a ref. If the code cannot account for them all as a task ends,
the lease holds those refs until it can. `tests/bugs/objects/ref_kept_from_code_expires.py` shows it.

That costs such a task a count of those objects, and a walk through the code's objects when the count has changed. The worker looks again only
after a task, so an idle one keeps what a thread has since finished with. Ray keeps it for ever.

**So did a ref from inside a kept value**, such as an item of a kept generator. A step takes no hold on what is inside a value that it reads, since that value outlives it. But one that only the
lease holds does not. The lease now takes over the steps' refs before it releases anything. `ref_from_a_cached_value_expires.py` shows it.
