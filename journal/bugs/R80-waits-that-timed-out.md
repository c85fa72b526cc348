# R80: a replay found finished the work that it had found unfinished

**How it showed.** A controller gave a future 50 ms and then fell back. Its replay had the result at once, and so took another way. A task that reported progress until an event was set, a thread had ended or a pool's result was ready
remembered no reports. An actor that polled a pool died in its replay.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** `Future.done` was recorded, but not `result(timeout)`, `Event.wait(timeout)`, `is_set`, `is_alive`, or a pool's `ready` and `get(timeout)`.

**Fix.** Each answer is recorded. A replay that is told that something has happened first waits for it. For an event or a thread it waits [10 s at most](R86-told-of-an-event-that-was-not-set.md).

The first version did not wait for an event that had ever been cleared, and so broke a handshake by two events. Now the answer goes with how often the event had been set, and a replay waits for that many.

**Tests.** `test_a_replay_finds_work_unfinished_for_as_long_as_it_was` and the next.

**Cost.** A flag on the tape for each such question by the user's own code.
