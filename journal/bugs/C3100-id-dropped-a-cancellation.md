# C3100: `id()` dropped a cancellation

**Found by** `make chaos`, once: a `cancel-tasks` request was never answered, though the cluster was whole.

**How it showed.** That request's loop alone, with no fault, lost one cancellation in each of three runs, of 5,000, 16,600 and 23,600. The task slept on. If it is the parent, it goes on to make its child, and waits for that.

**Cause.** The wrappers of `id`, `hash` and `get_ident` ask a Python function whether a file is the user's, once for each file, and discarded its error. A signal's handler may run there, so that error could be the task's `KeyboardInterrupt`. A new worker meets many new files.

**Fix** (`nondeterminism/ids.rs`). They raise it, as do the walks of a set. No other native caller of Python discards an error on the main thread.

**The first fix** passed the error to `sys.unraisablehook`, which interrupts a cancelled task again. A second reading showed that a program's own alarm was still lost: 190 times of 300, in a loop of `get_ident` from new files.

**Test.** `test_an_interrupt_that_lands_beneath_a_built_in_is_not_lost`.

With the fix, 55,000 such cancellations through 221 kills and pauses lost none. Nine took 5 to 21 s.
