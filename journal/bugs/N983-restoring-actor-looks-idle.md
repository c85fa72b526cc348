# N983: an actor that was loading its checkpoint was called idle

**Found by** [the last check of the promises](../last-check.md), in which an actor with a TorchRL memory-mapped buffer gave no answer for 90 s after three deaths.

**Cause.** The node described an actor by its running step, and none is sent until the restore is over.

**Fix.** It is now listed as replaying. The test is `tests/bugs/scheduling/restoring_actor_is_called_idle.py`.

**Still open.** Why that actor stood still is not known, and no program shows it.
