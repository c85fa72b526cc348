# V1: an actor with threads or coroutines died for good when it came back from an old image

**How it showed.** In the promise check a plain async actor was restored three times from one image. The fourth time it was ended within a second,
since its event loop "did not take its turn". That broke B7 and D9. An actor whose thread wakes every few milliseconds died nearly every time,
if its image was over five seconds old.

**Found by** [the promise check](../audits.md#the-promise-check).

**Cause.** A replay is given up when a strand has not taken its turn for five seconds. The thread that watches for this is in the image too, with
the time at which it began to wait, so the image's age counted as waiting. A freeze of the process during a replay counted likewise.

**Fix.** Those waits go by a `WakingClock` (`_worker/patience.py`), which counts at most half a second between two looks. And no turn is overdue
while turns are held back for an image.

**Test.** `tests/bugs/images/old_image_uses_up_patience.py`.

**Cost.** A replay that really is stuck is given up later, if its process is also starved.

**A task's futures.** The wait for a future that was never begun (`_futures.py`, ten
seconds) went by the plain clock, so a freeze just then could let a task's re-run take its futures in another order. So did a replay that was that much slower to begin it.
`concurrency/slow_replay_reorders_futures.py` showed it.

**A failed attempt.** With no limit on that wait, the program was right. But a replay that differs, and never asks for its second future, then gave no answer in 25 s, since its first was held back for good.
With the limit it answers. A longer limit would only move the line.

**Fix.** The ten seconds now end the wait only while the replay is blocked on a future that is held back, which the first run was not. Otherwise it lasts a minute, counted in looks so that a freeze adds nothing.
If the missing future is asked for after that, the task raises `NondeterminismError`, and does not go on in another order.
