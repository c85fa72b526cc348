# R75: an async actor was given a new seed before its replay had ended

**How it showed.** In `make ordinary`, the actor of `async_dialogues` died because a reply differed. On a crowded machine it did so in 3 runs of 12, at `2c30514` too.

**Found by** a run of `make ordinary`.

**Cause.** A global generator is seeded afresh once a replay has caught up, and that was taken to be when its last turn began. But one turn of an event loop holds many calls. One that had not been answered
drew first, and was given the new seed. One that had been answered then drew another number.

**Fix.** The replay has not caught up while a recorded reading is left, or an answered call has yet to end again (`_worker/randomness/streams.py`).

**Test.** `tests/bugs/randomness/unanswered_call_draws_ahead_of_an_answered_one.py`, which failed 4 times of 4 without it.

**Cost.** A look at each strand, at a step's first draw after a recovery. Not measured.
