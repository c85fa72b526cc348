# R86: a replay was told that an event was set, and it never was

**How it showed.** A thread emptied a list until an event was set, which the task did once that list was empty. In a replay the list filled later. The thread used up its recorded answers, waited a minute, was told to stop, and left the task waiting for ever.
And a task that had found a model loaded, or a thread running, in a warm worker was told the same in a cold one, and so did not set them up.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** [R80](R80-waits-that-timed-out.md) gave the recorded answer whether or not it had come true.

**Fix.** A replay waits 10 s for an event or a thread, and then gives the true answer. It gives that at once for an event that this task had not set, or a thread that it has not started.

**Tests.** `test_a_replays_thread_polls_for_longer_if_its_event_waits_for_that`, and the one before it.

**Cost.** Such a replay stands still for 10 s at each event. One whose work takes 10 s longer than it did polls more often than it did.
