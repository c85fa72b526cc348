# R115: a plain actor's replay left out a cancelled call on which its thread had acted

**How it showed.** A method put an item in the queue of the actor's thread, and ran on. It was cancelled, and the node died. The thread waited for that item in the replay, and the actor was ended.

**Found by** programs written to test the core's promises.

**Cause.** A cancelled call that is not running was skipped, unless its actor was concurrent.

**Fix.** The first open call of any actor with threads is sent to its worker, which withdraws it only if it had taken no turn (`execution/interruptions.rs`, `_worker/serving.py`).

**Test.** `tests/bugs/concurrency/thread_has_acted_on_a_cancelled_call.py`.

**Cost.** Such a call's cancellation waits until its actor is back. Each call of a plain actor asks once whether it is cancelled: not measured.
