# C4: Ctrl-C or `cancel` corrupted the client's own state

**How it showed.** After an interrupt in `batch()`, every later `remote()` returned unsaved. After one in `ref.future()`, no
future of that process completed.

**Found by** the audit of `d39d859`.

**Cause.** `KeyboardInterrupt` can land between any two instructions: after a batch was opened and before its `try`, between
asking for a value and noting the ticket, and inside `Condition.__enter__`, which is Python.

**Fix.** A batch is a native context manager. The futures' locks are entered by native code, an unknown ticket is passed over, the
thread marks itself as running, and no callback can end it.

After that, `interrupt_breaks_later_futures.py` still hung once on a busy machine, and not again in over a hundred runs of it and its
like. Its first interrupt lands in the import of the futures' module. Of 3,000 interrupts aimed at that import, 10 left Python's import lock
held, which gives just that hang. So `init` now imports it. That this was the cause is likely, and not proven.

A second cause was found by aiming 21,000 interrupts at `ref.future()`. It started its thread with `threading`, which lost 3 of them in a
weak reference's callback, so that a loop never ended, and turned 5 into `RuntimeError`. Another thread now does that. Since then the first program
has been right 25 times in 25 on a busy machine.

**Tests.** `tests/bugs/client/interrupt_is_lost_in_a_future.py`,
`interrupt_leaves_batch_open.py`, `interrupt_breaks_later_futures.py`,
`cancel_breaks_later_futures.py`.

**Cost.** One more lock is made for each future. Not measured.

**What is left.** An actor whose threads take turns wraps the two ends of a batch in Python. Such threads are not sent
`KeyboardInterrupt` from a keyboard.
