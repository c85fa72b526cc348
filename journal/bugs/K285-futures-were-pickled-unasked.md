# K285: pending futures were pickled though the actor had left them out

**How it showed.** A callback was a method of an actor with `__upwell_save__`, so its pickle failed. Another asked for its futures again in `__setstate__`, and each callback ran twice. A third had no pickle for a future that a timed-out wait had left.

**Found by** programs written to test the first fix for [K270](K270-pending-future-in-a-pickle.md), which had caused it.

**Cause.** Every pending future of the process went into the pickle.

**Fix.** Only those that the saved state holds are waited for again.

**Tests.** `tests/bugs/concurrency/futures_callback_is_left_out_by_the_hooks.py`, `futures_are_asked_for_again.py` and `future_is_left_by_a_timed_out_wait.py`.

**Cost.** A part of K270 is open.
