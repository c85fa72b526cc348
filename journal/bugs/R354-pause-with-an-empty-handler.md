# R354: an actor that an empty handler had woken from `signal.pause()` hung in its replay

**How it showed.** After its worker's death it waited for a signal that did not come again.

**Found by** programs written to test the last fixes.

**Cause.** [R312's fix](R312-empty-handler-cost-an-image.md) took an empty handler to change nothing. But it ends a pause.

**Fix.** A return from `signal.pause()` is noise, so the process is saved after it (`_worker/inputs/handlers.py`).

**Test.** `replay/actor_paused_for_a_signal.py`.

**Cost.** An image after each such pause.
