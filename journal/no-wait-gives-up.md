# No wait gives up

**Problem.** An output that could have no cut went through [the door](one-door.md), after a few tries, 16 s or a minute. That made a later death an error for a task, and the end of an actor. [R540](bugs/R540-no-cut-can-be-had.md) listed those ways, and several by which a replay differed in silence.

| Option | Why, or why not |
|---|---|
| Wait for good | The obstacle may be the waiting step's own. A trial hung so |
| Raise in the step | The process keeps a state that cannot be saved, and its next reply would show it |
| End the worker, as a crash | Each retry meets the same obstacle, and the error would not name it |
| **Wait, tell the driver, and then have the node fail the running steps and end the worker** | Chosen. Nothing has been shown, so an actor goes on from its last cut or checkpoint |

The worker sends `Op::Obstructed`, and goes on holding its outputs. A call that the last cut has found running is [unwound](unwinding.md), since to leave it out would give up the chain. The error is a `ReplayDiffered` with a text of its own, because an old image could not read a new variant.
If only a background thread waits, it waits on, and the next call fails.

A failed cut that nothing waited for used to leave the chain behind too, with no word. It now stays current, and what rides with a cut stays held.

## The clauses of R540

| Clause | Now | Test |
|---|---|---|
| A cut keeps failing | The step fails after 20 s | `tests/interception/test_obstacles.py` |
| No memory for a secret's image | The same after 60 s | The same path; none of its own |
| One operation keeps the GIL | The same after 40 s | The same file |
| Full disks, and a cut for coroutines or native files | It is a precaution only while a replay would be exact: no draw, no unlogged change but to a log, no child's change. Otherwise `OutOfDiskError` | `nearly_full_disk_refuses_an_output_snapshot.py`, for the first |
| A script's finalizers | [Ahead of the last cut where that is safe](bugs/O2302-ending-script-gave-up-its-cuts.md#finalizers) | There |
| A replay with no cut makes files under other names | It raises. The log has the order of logged changes, and the folder of each unlogged name that follows a draw or a race | `late_finalizer_has_a_folder_made_again.py` |
| The open call of an actor with pickles | It has cuts from the draw to the reply, which has a pickle. With `__upwell_save__` the call raises | `tests/interception/test_pickled_draws.py` |
| A replay writes other bytes: beside a connection, in an actor, or after a cut of its own | It turns to the reserve, or else raises | `tests/interception/test_partial.py`, `raced_task_with_a_connection_leaves_its_log.py` |
| The same after a race of native threads | The first run logs the write from which it kept checksums, so timing does not decide it | `test_partial.py` |
| POSIX timers, FIFOs, System V memory | Held, but for a FIFO with an end elsewhere, and memory that has a key or is attached elsewhere. An uncaptured child comes back as killed | `tests/recovery/test_kernel_objects.py` |

**An actor's writes** were at first compared just as a task's are. A logged port then cost it its connection again ([R2303](bugs/R2303-logged-port-reset-a-connection.md)), and each append took a cut: 14 s for 500 lines, against 0.3.
So its checksums are no news for an append. And once its own code has called `getsockname`, a difference only warns: the replay is known to have been told another port, and nothing tells that difference from a race's. That [has since been narrowed](bugs/R540-no-cut-can-be-had.md#the-last-three-that-went-on) to the address itself.
A threaded actor's open call was seen to raise, and not to turn to the reserve, probably since its replay had taken a cut of its own.

**Left.** A doomed cut with the last output, a secret after a blackout, and a script's cuts during a run of Tune: each ends in a replay, which raises if it differs. The door is still open for `on_divergence="warn"`, for precautions, and where the kernel or a GPU rules out every image.
To fail there would shut such machines out. A call that is unwound may run on into its obstacle, if the cut found it on its way there. Later calls then fail for as long as that lasts.

## What it costs

A program with a lasting obstacle used to finish if nothing died. It now fails. So the obstacles were looked at again, and two that ordinary code could meet are gone: a lock on a file with no name, and a System V segment that a child shares, which no cut could get past.
Each write to a file takes two more native calls, to look at threads and at the log. A logged change has one more entry. Neither was measured. After a race of native threads the next append waits for a cut. At first every later one did, since each checksum was news: 500 took 9.5 s, against 0.3.

## Wrong guesses

- **That a thread which blocks the stopping signal would do as a test's obstacle.** The net lets none do that. With 1,030 threads a cut still got through in two actors of four, probably since signals of earlier tries stopped some that were then not counted. So the tests start 2,100.
- **That the note of an unlogged name could be sent at any time.** With threads it was saved ahead of the first cut, and a replay then raised for a folder that had never been made. It now waits for a current cut, as the notes of other changes do.
- **That unread entries mean changes ahead.** A library may have skipped a mere reading. So a new change counts as another only if the log has a different one at its place in the order.

## A second reading

It tried 21 programs. Eight that 0.2.0 finishes now failed with no fault. Two were [a script's ending](bugs/O2302-ending-script-gave-up-its-cuts.md#finalizers). Three had a client in a backlog, or a queued descriptor, beside a child, and one had a mapping that is hidden from forks.
No cut got past those even as a last resort, which the door had hidden. They are now left out of a partial one (`tests/recovery/test_reserve.py`). The other two have 1,100 threads, and 170 files under a limit of 200. They fail as intended, and are listed.
It also asked that a restore raise at once where it lacks something. That was not done: work that never uses the thing again is right today, and its use is an error already.
