# R151: a cancelled call was not retried, but its replay was

**How it showed.** A method with `retry_exceptions` was cancelled, and then raised. After one kill its actor came back with three more attempts in its state, in silence, or died of a reply that differed.

**Found by** programs written to test the core.

**Cause.** Whether the call had been cancelled was asked afresh, and one that has ended is not cancelled in its replay.

**Fix.** The answer is recorded (`_worker/performance.py`).

**Test.** `tests/bugs/steps/cancelled_call_is_retried_in_its_replay.py`.

**Cost.** A bit in the log for each retry.
