# S25: recorded inputs filled the disks, and every node stopped

**How it showed.** On disks with 200 MB free, two calls each drew 60 MB from `os.urandom`. All three nodes stopped with `No space left on device`.

**Cause.** Values, submissions and checkpoints were held to the room that there is. What a step had read was not.

**Fix.** A piece of inputs that would take the reserve waits for room, and the driver is told why.

**Test.** `admitted/recorded_inputs_fill_the_disk.py`.

**Cost.** None while there is room.

**Found in that fix.**
- It left out the inputs of an actor with threads or coroutines, which go with its turns.
- Inputs come faster than a disk's room is measured. With 120 MB of them, 30 MB of a reserve of 64 went. Those let in since the last measurement now count too.
- If room was never made, the step never ended. After ten seconds it now raises `OutOfDiskError`, and its worker is ended. Its inputs are dropped from the log, and an
  actor goes on as if it had not been called, as after a call that keeps crashing. That uses no restart.

The test is `admitted/inputs_wait_for_room_for_ever.py`. The cost: a disk that is full for longer fails steps that would have ended once it had room, and an async or
threaded actor's other new calls fail with the one that read too much.

**A call that others have seen** is not failed. Where calls overlap, a reply may have shown what an open call has done so far, and no replay could give that reply
without it. So that call waits for room, with a warning, and each newer one raises. The only other way to end it is to lose the actor.

**A large file's contents** are a value of their own. If that does not fit, the file is not recorded, like [one of over 256 MB](F5-half-live.md), and the driver is told.
To raise would fail programs that meet no other fault, and whose files never change.
