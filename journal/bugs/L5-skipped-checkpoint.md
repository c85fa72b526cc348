# L5: a checkpoint was skipped on a short disk, and one death then killed the actor

**How it showed.** An `every_call` actor was answered without its checkpoint. After its node died, its replay differed.

**Found by** the audit of `d39d859`.

**Cause.** A checkpoint that did not fit was left out after two seconds, even one that went with a reply and was the only record of
what the call had read.

**Fix.** Such a reply waits for room, and the driver is told why. Routine checkpoints are still skipped, since the history stands for them.

**Tests.** `images/skipped_checkpoint_kills_actor.py`.

**A reply then waited for ever**, if its program would have made room only on an error. A call to an `every_call` actor now raises `OutOfDiskError`, and is left
out of any replay. The worker goes on with what the call did, which nothing can show until a later reply's checkpoint has been kept. The tests are
`memory/reply_waits_for_room_for_ever.py` and `refused_call_then_death.py`. An actor's spec has one more flag, which is a change of format.

**Other replies still waited for ever:** a constructor's, and those of an actor that saves only some. Its next reply would show what a replay lacks, so its worker cannot go on.
After ten seconds such a call now raises too, and the actor goes back to before it, as [when its inputs do not fit](S25-inputs-fill-the-disk.md). A constructor fails, and the actor's
calls raise `OutOfDiskError`. The test is `memory/constructor_waits_for_room_for_ever.py`.

**Not taken.** Sending an `every_call` actor back too would lose what the call had taken from a device or a queue, with no death at all.
