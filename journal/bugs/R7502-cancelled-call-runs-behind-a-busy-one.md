# R7502: an async actor ran calls that had been cancelled seconds before

**Found by** a tester. Behind a call that does not await, five cancelled calls took effect, and each raised `TaskCancelledError`.

**Cause.** A cancellation is mail for the loop, and comes behind its call. So the call's first step ran, which is all of a method that does not await.

**Fix.** A call asks again just ahead of its first line, unless an earlier worker had taken it in. If it is withdrawn there, the turns have an entry that says so, and a replay goes by that alone. Other calls have no such entry, so older logs replay as they did.
To take a cancellation in with its call would have been simpler, but misses the calls that came in the same round as the busy one.

**Test.** `tests/bugs/concurrency/cancelled_call_runs_behind_a_busy_one.py`.
