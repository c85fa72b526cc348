# L5: a checkpoint was skipped on a short disk, and one death then killed the actor

**How it showed.** An `every_call` actor was answered without its checkpoint. After its node died, its replay differed.

**Cause.** A checkpoint that did not fit was left out after two seconds, even one that went with a reply and was the only record of
what the call had read.

**Fix.** Such a reply waits for room, and the driver is told why. Routine checkpoints are still skipped, since the history stands for them.

**Tests.** `admitted/skipped_checkpoint_kills_actor.py`.

**Still open.** An actor whose checkpoint never fits answers nothing more until room is made (`admitted/reply_waits_for_room_for_ever.py`). Its call should raise
`OutOfDiskError`. But the call has taken effect, on inputs that only the checkpoint has, so the actor would have to go back to its last one. That was not tried.
