# R111: a threaded actor died in its replay because its method took a lock

**How it showed.** Its calls drew a random number, ran a command, drew another, and then kept both under a lock. The replay drew them in another order, and the actor was ended.

**Found by** a second reading of the fix for R75.

**Cause.** A method that had once been preempted before its first lock ran up to that lock with no turn from then on. That was a guess that its author locks all that is shared, and nobody locks `random`.

**Fix.** The guess is gone, and such a method takes turns like any other.

**Test.** `tests/bugs/concurrency/threaded_calls_wait_and_then_lock.py`.

**Cost.** None that showed on a crowded machine, in one run each with four threads. Calls that sorted arrays and then locked went from 3.3 a second to 2.9, and those that ran five commands from 23 to 30.
