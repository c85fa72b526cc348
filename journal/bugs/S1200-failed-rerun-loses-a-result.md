# S1200: a re-run that failed lost its result for good

**How it showed.** A large deterministic result had been read, and its machine died. It then raised for good: `TaskCancelledError` after `upwell stop`, `OutOfDiskError` if the disks were full,
and other errors if its re-run crashed or ran out of memory once.

**Found by** the tester of the core.

**Cause.** A re-run was an ordinary task, and whatever it ended in was saved as the value's fate.

**Fix.** Recomputing is a repair. A stop does not apply to it. Its results take no room on any disk, and the value is copied afterwards only if there is room. One that fails is followed by another.
Only a different value, or an input that is gone, is saved as final. If the task's code has raised or crashed eight times and for 20 s, those that wait get `NondeterminismError`, so that a false
`deterministic=True` is no hang. Nothing is saved then, and a later read tries again.

**Tests.** `objects/stopped_jobs_results_are_lost.py`, `full_disk_breaks_recomputed_result.py` and `failed_rerun_loses_its_result.py`.

**Cost.** A task that always raises when it is run again gives its error after 20 s, not at once. A task that was waiting for that value as an argument keeps the error.
