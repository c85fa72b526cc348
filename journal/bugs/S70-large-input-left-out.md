# S70: on a short disk a command's output was not recorded, and one death then killed the actor

**How it showed.** An actor's call read 60 MB from a command, and was answered. Its worker was killed. The replay ran the command a second time, gave another reply, and the actor was dead.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A large input is a value of its own, and one that did not fit was left out, since a replay could read it anew. That holds only for a file which the step does not write. It does not hold for a command's
output, a response, a child's inputs or the pages of a map.

**Fix.** The worker says which it is. All but [such a file](F5-half-live.md) wait for room and then raise, as [smaller inputs](S25-inputs-fill-the-disk.md) do. Like those, they may use the room that is kept for checkpoints.

**Test.** `memory/inputs_wait_for_room_for_ever.py`.

**Cost.** On a disk that stays full, such a step raises `OutOfDiskError` where it used to go on at a risk. So do the calls of an actor whose own inputs fill the disks before its next checkpoint. There is a new kind of put, which is a change of protocol.
