# B6800: a quick restore changed the error of a task that always crashes

**Found by** `test_one_that_always_crashes_still_fails`, which got `WorkerCrashedError` for `NondeterminismError` in about one run of fifty. Nothing was repeated or lost.

**Wrong guesses.** That load caused it, and that a snapshot taken by chance passed for progress. A log of each snapshot's requests showed neither.

**Cause.** The task went back to a waypoint inside an append. If 0.5 s had passed since that snapshot, it suspected a frozen machine and saved again, and the append's end then needed no snapshot.
If less had passed, the append's end took one. That has a lasting change, so it ended the waypoints, and the chain forgot that it had gone back. The task died once more, and failed as crashed.

**Fix.** `Request.begin` saves again after any restore. It costs one snapshot, which nearly every such restore took already.

**Test.** The same test, with a case in which no gap is long enough. That failed in three runs of three before the fix.
