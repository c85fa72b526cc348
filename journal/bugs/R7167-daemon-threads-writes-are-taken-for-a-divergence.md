# R7167: daemon threads writes are taken for a divergence

**Found by** a tester of 0.3.0. ERROR in place of a result. It takes one ordinary fault: a node dies, at a moment that about one such task in twelve is open to.

**Cause, from reading.** python/upwell/_worker/replay/races.py:73 puts a daemon thread on trial, and so skips `Races.note()` and `locks.follow_waits()` at its start. When the trial fails (line 158), its race so far is made up for by neither. With either call added at line 73, none of 180 tasks failed, in one run each. Why is not traced.

**Fix.** None yet. The tester proposed: have a failed trial count as a race from the thread's start. Adding either call as it is would cost the main job's waiters their exemption.

**Test.** `tests/bugs/concurrency/daemon_threads_writes_are_taken_for_a_divergence.py`.
