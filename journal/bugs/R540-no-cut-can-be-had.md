# R540: an actor that can have no cut is replayed

**How it shows.** A threaded actor keeps a child process, and its replies hold something that no replay repeats. After a death it is dead for good.

**Found by** the author of [cuts](../state-with-outputs.md).

**Cause.** No cut holds a child, a connection, a file that is open to read and write, or a thread in the middle of a logged change to the outside. Nor is there one
while the disks are nearly full, or for an actor that has a GPU, asks for pickles or changes too much. Its outputs then go without, and it is replayed from its last checkpoint until a cut succeeds.
Whatever [L6](L6-hogwild.md), [R65](R65-calls-hand-work-to-a-threads-loop.md), [R281](R281-repr-and-id-disagree.md),
[G159](G159-executor-repeats-calls.md) and [K12](K12-library-keeps-a-locked-file.md) say of a replay is then still so.

**Narrowed.** A connection, or a change under way, no longer refuses a cut: [that is kept in reserve](../reserve-cuts.md). The same entry has four ways in which the engine refused or dropped its own cuts.

**Narrowed again.** [Thirteen more reasons are gone](../no-output-without-a-cut.md). The tests are `threads_race_in_a_large_model.py`, `scripts_threads_race.py` and `tests/recovery/test_reserve.py`.

**Nearly full disks.** A cut for coroutines, or for a change by native code, was refused at once unless three times its size and 256 MB were free. `make chaos` met that in the task `witness`.
Such a cut now has the same room as any other, and waits as long. Where another would then fail its step, this one lets its outputs through [the door](../one-door.md), since they may be what would free the room. It does not wait again while the work is inexact.
The warning of the wait has the key `waiting:room`, like those of other waits. The test is `images/nearly_full_disk_refuses_an_output_snapshot.py`. The cost is 18 MB or more of a small disk for each such task or actor, and a wait of 10 s on a full one.

**Still open.** What no image holds is now left out of the cut, so the job lives, but without that. For a terminal or a device no system could do better. The job's own FIFO, System V memory, POSIX timer or odd child could be held, as CRIU does.
There is still no cut:

- for coroutines or native code's files, once the disks have had no room at all for 10 s;
- with too little memory even for an image on the disk, or for one in memory if it has a secret;
- while a library's thread changes the outside and another computes with the interpreter's lock for 2 s, or a signal's handler does;
- if 128 tries in a row fail for something that should pass, such as a thread that does not stop.

A chain whose last cut has found a thread on its way to a crash now [goes back to an earlier one](O1615-report-loses-a-callbacks-lines.md). It is still dropped if the cut of its last call, item or reply is doomed too (`images/doomed_output_snapshot_with_a_call_mixes_two_runs.py`):
no state then both agrees with that output and gets past the crash. It is also dropped if it was sealed for a secret, and every node has been down since.
 The open call of an actor that asks for pickles has none either, and goes on with a warning.

## No wait gives up

That list is closed: [an output now waits, or its step fails](../no-wait-gives-up.md). The same entry goes through the bug's other clauses, and says what is left.

## The last three that went on

| Clause | Now | Test |
|---|---|---|
| An open constructor differs | The actor dies, as it does if the constructor raises. It had kept the second run's value, while its callee had the first's | `test_a_constructor_that_differs_ends_its_actor` |
| A concurrent actor's open call differs | It raises, and is left out [on trial](../unwinding.md). If the other calls replay without it, the actor lives. If not, and it differs again as it is unwound, the actor dies | `test_a_concurrent_actors_open_call_that_differs_raises` |
| An actor with threads has called `getsockname` | Its writes are compared with the first run's host and port in place of its own (`replay/own_addresses.py`). Any other difference turns to the reserve | `test_an_actors_port_excuses_no_other_difference` |

Only a connected socket's address is replaced. A listener's port in a file is how others find it, and the reserve has that port. An address that is packed into bytes is not recognised, so it costs the actor its connections, which is an error.
To tell the replay its old port was rejected: the server sees the new one, and code may send it there.

A second reading killed 16 constructors and calls that had sent a PID, a port or the like. One died: it had `os.getpid` from a pickle, which names it `posix.getpid`, and that had no stand-in. It now has one.
