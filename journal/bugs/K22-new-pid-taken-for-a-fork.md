# K22: numexpr gave wrong sums in a restored actor

**How it showed.** An actor that used numexpr with three threads died of its replay. With nothing to replay, it would have gone on with wrong numbers.

**Found by** [the second trial of new actors](K11-actors-on-real-libraries.md#a-second-trial), by someone who had no part in the fixes.

**Cause.** numexpr takes a new PID to mean a fork, which has no threads, so it started more. But an image brings the old ones back, and together they overran its barrier.

**Fix.** Its threads are ended for the moment of an image, and started again on both sides (`_worker/snapshots/pools.py`).

**Test.** `tests/bugs/checkpoints/new_pid_is_taken_for_a_fork.py`, with a stand-in. The real library was tried by hand.

**Cost.** None that was measured.

**Given up.** That cures one library, the only one of some ninety that has shown it. To have C's `getpid` return the old number would cure all, but OpenSSL reseeds by that change,
and `kill(getpid())` would signal a stranger. So [a PID that C has kept](R3-result-of-another-call.md) is still stale.
