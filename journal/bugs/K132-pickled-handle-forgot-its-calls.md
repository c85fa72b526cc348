# K132: a pickled handle forgot its unfinished calls

**How it showed.** An actor with pickles dropped work on `PendingCallsLimitExceeded`. Its replay made a call that had been refused, and it died for good.

**Found by** programs written to test the engine's core.

**Cause.** A checkpoint pickled a handle as if it were being sent to another job, which begins a count of its own.

**Fix.** A checkpoint has the refs that the handle counts (`_worker/checkpoints/pickling.py`).

**Test.** `pickled_handle_forgets_its_calls.py`.

**Cost.** Up to `max_pending_calls` more refs in a pickle.
