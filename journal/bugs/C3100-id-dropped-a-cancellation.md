# C3100: `id()` dropped a cancellation

**Found by** `make chaos`, once: a `cancel-tasks` request was never answered, though the cluster was whole.

**How it showed.** That request's loop alone, with no fault, lost one cancellation in each of three runs, of 5,000, 16,600 and 23,600. The task slept on. If it is the parent, it goes on to make its child, and waits for that.

**Cause.** The wrappers of `id`, `hash` and `get_ident` ask a Python function whether a file is the user's, once for each file, and discarded its error. A signal's handler may run there, so that error could be the task's `KeyboardInterrupt`. A new worker meets many new files.

**Fix** (`nondeterminism/ids.rs`). The error goes to `sys.unraisablehook`, from which the task is interrupted again, as for [C16](C16-cancel-lost-in-finalizer.md). The file counts as the user's for that call. No other native caller of Python discards an error on the main thread.

**Test.** `test_an_interrupt_that_lands_beneath_a_built_in_is_not_lost`.
