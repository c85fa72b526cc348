# S25: recorded inputs filled the disks, and every node stopped

**How it showed.** On disks with 200 MB free, two calls each drew 60 MB from `os.urandom`. All three nodes stopped with `No space left on device`.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Values, submissions and checkpoints were held to the room that there is. What a step had read was not.

**Fix.** A piece of inputs that would take the reserve waits for room, and the driver is told why.

**Test.** `memory/recorded_inputs_fill_the_disk.py`.

**Cost.** None while there is room.

**Found in that fix.**
- It left out the inputs of an actor with threads or coroutines, which go with its turns.
- Inputs come faster than a disk's room is measured. With 120 MB of them, 30 MB of a reserve of 64 went. Those let in since the last measurement now count too.
- If room was never made, the step never ended. After ten seconds it now raises `OutOfDiskError`, and its worker is ended. Its inputs are dropped from the log, and an
  actor goes on as if it had not been called, as after a call that keeps crashing. That uses no restart.

The test is `memory/inputs_wait_for_room_for_ever.py`. The cost: a disk that is full for longer fails steps that would have ended once it had room, and an async or
threaded actor's other new calls fail with the one that read too much.

While they were open, that test and [L5's for a constructor](L5-skipped-checkpoint.md) asked for the error within 8 s, which a wait of ten cannot meet. That one now allows 18 s for both its errors.
This one allows 30 s for each, and failed 2 runs of 8 with 25 s for all. Its errors came after 11 to 17 s in 13 runs of 14, and in one the last three took 25.5 s (*measured* on a busy machine). Why was not found.

An actor whose own history has filled the disks has no room for the checkpoint that would free it. Its calls that read much go on raising until room is made, or it is killed.
We tried keeping room for a checkpoint, and ordering one ahead of the next call. That cured the first such stall of an actor and not its second, and was taken out.

Where nodes share a disk, several may write their logs again at once. In this test the free room has fallen to 1 MB for a moment, though no node stopped.

**A call that others have seen** cannot be failed in that way. Where calls overlap, a reply may have shown what an open call has done so far, and no replay could give that reply without it. So such a call now asks for room before
it is given 1 MiB or more of entropy, or of the output of `subprocess.run`. If there is none after two seconds, as for a `put`, that read raises inside the call, and the error is recorded in its place. The worker and its other calls go on.
The test is `memory/seen_call_is_refused_a_large_input.py`. The cost is a new request, and a round trip to the node for each such read (not measured).

**In small pieces** such a call still read too much, and waited for room (`memory/seen_call_waits_for_room_for_ever.py`). It now asks once for each megabyte of draws and outputs over 1 kB. We tried three amounts:

- To ask for the next draw and a margin of up to 16 MB changed nothing. A worker holds its inputs back until its next output, so the disks still looked empty.
- To ask for those held back too made the call raise. But they were then written, the log was written again beside them, and the reply waited for room.
- To ask for twice as much cured the program, in three runs of three. But on the same disk a call that read 9 MB then raised, in two runs of two, and it succeeds without the change.

The last is built in, for up to 64 MB of the call's earlier inputs. Like any data in the log, they may so use half of the room. The error itself was then refused as data, and waited. An error may now use the reserve.

To fail the seen call and have it unwound, as one that keeps crashing is, takes ten lines. It was run twice and not kept: once the call was answered, and once the shard panicked over a hold, which was not explained.

**Still open.** A seen call that reads too much in other ways waits for room, with a warning. A socket's or a stream's bytes have been taken by then, so code that caught an error and read on would miss them in silence, which is worse than the wait.

**A large file's contents** are a value of their own. If that does not fit, [the file is not recorded](F5-half-live.md). [Other large inputs](S70-large-input-left-out.md) wait, and raise.
