# A6: a cancel that arrived during an import broke later tasks

**How it showed.** A task on a spare thread was cancelled while it imported a library. Later tasks of that worker raised `ImportError`.

**Found by** the audit of `d39d859`.

**Cause.** Only the main thread's signal handler waited for an import to end. Any other thread got `PyThreadState_SetAsyncExc` at once.

**Fix.** Every task runs on its worker's main thread, and the other way of interrupting one is deleted: see
[C5](C5-one-task-to-a-process.md), which also has the cost.

**Test.** `tests/bugs/environments/cancel_during_import_breaks_worker.py`.
