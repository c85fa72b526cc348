# C16: a cancellation that landed in a finalizer was lost for good

**How it showed.** Python dropped the `KeyboardInterrupt` in a `__del__`, and the task then ignored every later `cancel`.

**Found by** the audit of `d39d859`.

**Cause.** A step was interrupted once, however often it was cancelled.

**Fix.** Each `cancel` has a serial, and each new one interrupts a task again. The same one may arrive twice, as when a parent passes it on, and
must not then cut short the task's cleaning up. A worker also interrupts again by itself when `sys.unraisablehook` shows that one was dropped.

**Tests.** `tests/bugs/concurrency/cancel_lost_in_finalizer.py`, and `test_each_cancel_interrupts_a_task_once`.

**Cost.** None measured. **Format.** `Cancel` has a `serial`.
