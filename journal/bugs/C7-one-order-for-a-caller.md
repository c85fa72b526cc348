# C7: one caller's calls to an actor were reordered, or applied twice

**How it showed.** With no fault, a call overtook an earlier one that waited for an argument, if it came from a declared task's thread, from a thread
whose task had returned, or from `__ray_shutdown__`. After a node's death, the calls of a declared task's thread were applied again.

**Found by** the audit of `d39d859`.

**Cause.** No step was found for such a call, so it was made on the process's lease, which had an order of its own and no history.

**Fix.** A declared step's threads are branches of it, as an undeclared step's are. A call that is still made on the lease takes its place among
those of a job: the actor that its process is, or else the task that started its thread, or else the one that is running.

**Tests.** In `tests/bugs`: `deterministic_task_thread_reorders_calls.py`, `thread_outlives_task_reorders_calls.py`, `shutdown_hook_overtakes_calls.py`,
`deterministic_task_thread_calls_twice.py` and `native_thread_reorders_calls.py`.

**Cost.** A declared step whose threads make calls is checked for which it makes in a re-run, and no longer for their order. Speed was not measured.

**Format.** `Op::Follow` is new, and `By::Lease` names a job.
