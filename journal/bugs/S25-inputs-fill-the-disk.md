# S25: recorded inputs filled the disks, and every node stopped

**How it showed.** On disks with 200 MB free, two calls each drew 60 MB from `os.urandom`. All three nodes stopped with `No space left on device`.

**Cause.** Values, submissions and checkpoints were held to the room that there is. What a step had read was not.

**Fix.** A piece of inputs that would take the reserve waits for room, and the driver is told why.

**Test.** `admitted/recorded_inputs_fill_the_disk.py`.

**Cost.** None while there is room.

**Still open.** If room is never made, the step never ends (`admitted/inputs_wait_for_room_for_ever.py`). It should raise `OutOfDiskError`. Its worker would have to be
ended, and its inputs dropped from the log. That was not tried.
