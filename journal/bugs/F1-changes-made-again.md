# F1: a replay made its changes again, over later work

**How it showed.** A task emptied a folder, had children fill it, and lost its node. It returned "done" with 10 of 20 files. So with `open("w")`,
`shutil.copy`, `torch.save`, `rm` in a shell and a POST.

**Found by** the audit of `d39d859`.

**Cause.** A change was performed first, or again, and only its outcome was taken from the log.

**Fix.** Each is a `Request` (`_worker/inputs/outside.py`), and one that is in the log is not performed. A logged `Popen` that has ended is
replaced by an idle process, and a logged HTTP request is held back and never connects. There are three exceptions, each for a change whose effect is gone:
its disk is lost (`disks.py`); it was scratch that the step has removed, which native code may use in between; or it was sent to a child process that died
with the worker. A change is synchronised before it is logged as done, or a power cut could lose what the log says is there.

**Tests.** The programs of F1 in `tests/bugs`, and `tests/recovery/test_outside.py`.

**Holes in that fix.** A replay left out the removal that had made room for a Unix socket, and could not bind it. It now removes the dead socket, if the path was free the first time.
A command whose variables were bytes raised `TypeError`. A folder that the step had moved, or made only as the parent of another, was missing for native code. All have tests in `test_outside.py`.
A program that ran ahead did not wait for the two saves, so a node that lost its disk made its last changes again, and a second `rename` raised
`FileNotFoundError`. It now waits like any other, and pays the cost below: `run_ahead_moves_unsaved.py`.

**Cost.** Two saves and a sync for a change, where a task had none. With three nodes on one disk, at a load of about 60, writing a small file took 13 ms,
a rename 6.5 ms, a flushed line 5.3 ms, a small read 0.8 ms and a bare append 0.04 ms. Each is the mean of one run of 100 or more. The tape's entries for files, commands and responses have a new format.

**Bare appends.** An append by `os.write` to a bare descriptor is sent to the log, but waits for no save and no sync. The main job makes one for every call, and
two saves and a sync would have multiplied its overhead. So the last few before a machine's death were made twice (`hot_loop_appends_twice.py`).
A re-run that was the file's only writer then left out each append whose very bytes it found in their place. That failed if the file had another writer, or a line held the time
(`hot_loop_appends_twice_to_a_shared_file.py`, `hot_loop_appends_times_twice.py`), and is deleted.

Now a step's first append is saved like any change. Ahead of each later one, the worker waits for whatever inputs are new, and notes how far it has come in an extended attribute of the file.
A re-run leaves out as many bytes as that says. The attribute is removed with the closing of the descriptor. Where it cannot be set, every append waits.
One that comes over half a second after the last waits too, since an attempt whose machine had been frozen and given up went on appending (`thawed_task_appends_again.py`).

At a load of 30, an append in a run takes 0.05 ms where it took 0.025. One that follows a reading of the clock takes 1 ms, and a call's first 1.4 ms.
The main job, on three nodes of two cores for 8 s, had a median overhead of 2.7 ms for a step, and 2.1 ms before. Its 99th percentile was lost in the noise.

[The documents](../../docs/replay.md#side-effects) list what no engine can give. A `flock` is recorded too, and is taken again if its file was still open. Besides: a child that is waited for in a later call than
started it, or that may have been talked to in a way that is not recorded, is started again. And code that keeps ending its own process is at last made to forget
its tape, changes included ([A2](A2-kills-redraw-inputs.md)). Keeping them would hand it back the very file that kills it.

**A retry acted on a log that was not saved.** If a worker died while it waited for the save ahead of a change, its retry on the same node found that
entry, and made the change without waiting. If the node was cut off and was then lost, the change was made again (`tests/bugs/steps/run_ahead_retry_moves_unsaved.py`).
Now a re-run waits once for the log that it was given, as it first touches the outside world.

**A command or a request that was under way** is made again with a warning, or raises if there are no retries: see [what was under way](../unknown-outcomes.md).
