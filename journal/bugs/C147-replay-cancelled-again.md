# C147: a replay's `cancel` interrupted its child a second time

**How it showed.** A child was in its `finally` when its parent's node died. The parent's replay cancelled it again, and it never finished cleaning up.

**Found by** programs written to test the core.

**Cause.** Each `cancel` interrupts a task, and is told from the last by a serial. That was the number of the worker's request, which differs in a replay.

**Fix.** A step counts its cancellations of each task, from a hash of both. So a replay sends the same serials, and one that is not the latest changes nothing.

**Test.** `steps/replay_cancels_again.py`.

**Cost.** None.

**Limits.** Declared code, and an actor's own threads and coroutines, still use the request's number. A task that two steps have both cancelled can be interrupted again by the replay of the first.
