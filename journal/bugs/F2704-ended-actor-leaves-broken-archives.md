# F2704: an actor that ended in good order left its HDF5 file, shelf or gzip stream unreadable

**Found by** the tester of clients.

**Cause.** Only a file from Python's `open` gave an actor [its last step](F2551-ended-actor-loses-its-buffers.md). And beside a thread, only the actor's own attributes were finalised.

**Fix.** So does a file that native code has open for writing, and an attribute that is a mapping with a finalizer, if the actor has written any file (`effects/files/buffers.py`).
Each stream that wraps an open file is closed, outermost first, wherever it is kept.
At first any attribute that could be closed counted. An actor with a pipe then waited 30 s for its child (`scheduling/ended_actor_keeps_its_core_for_its_child.py`).

**Cost.** More actors are recovered only for that step. Each reply looks at a list of what native code has opened.

## Wherever it is kept

An archive in a global, or within another object, stayed unfinished. Now whatever has a finalizer and wraps an open file is closed, and so is every shelf. An actor that has loaded `shelve` and written a file gets the last step, and so does one with a `FileIO` of its own making.
If native code still has a file open for writing, the process ends by C's `exit`, whose handlers are how HDF5 finishes its files in plain Python too. To clear the modules' globals, as the interpreter does, would pull them from under the actor's threads.
An actor that ends itself runs those handlers before it tells its node. If it has threads or a loop their turns are frozen first, and a timer tells the node after 30 s, should one have stopped with a lock that a handler needs.

## A task's archive

The next task may go on writing to it, so it can be closed only as the worker ends. A worker in which a task has left one says so, once. Its node then dismisses it as it does an actor's, where it would have killed it: after `max_calls`, when idle, with its script's private node, in a drain, and at `upwell down`.

A second reading found that this close wrote over what others had written since: a ZIP file that the driver had made anew, and a shelf's new keys. So the worker notes its files' sizes and dates as each task ends, and compares them before the next and at its end (`effects/files/left_open.py`).
One that has changed is not finished, nor is one that a task has opened as it was run again for its result. If that is a shelf's or native code's, none of those is. A change during a later task is another's if the file's position has not moved, or if that task did not write the shelf's index.
Nothing says the same of a file that native code keeps open, which HDF5's own lock has to guard.

**Given up** is a worker that is killed, or whose node is (`files/killed_workers_archive_is_broken.py`). The archive's ending is only in that process, and its tasks have finished, so nothing replays them. The file would have to be whole after each task. Two ways were run, with 30 tasks that write to one global:

| At each task's end | A ZIP file | A gzip stream that appends |
|---|---|---|
| Nothing, as now | Right, 1.0 ms a task | Right, 0.8 ms |
| Close it | The second task raises | The second task raises |
| Close it in a fork, and put the position back | Right, 30 ms a task | Corrupt, with no fault |

## A command that reads a pipe

In plain Python its input ends at the exit, and it outlives that. A worker's commands end with it. So one with an open `stdin` now counts as an unfinished file: the worker closes that, and waits (`replay/consumers.py`).
To release the command would leave for good each simulator that ignores the end of its input, and to wait for all alike would hold a core for them. So the wait lasts while the command computes, and 1 s more, or 5 s if it has had a file open for writing. With no such file, computing does not count for one that answers by a pipe.
At first an open file alone counted, and an idle simulator with a log held its core for 25 s.
It is 25 s at most. A command that is then ended is named on standard error.

**Tests.** In `tests/bugs`: `ended_actor_leaves_broken_archives.py`, `ended_actors_global_archive_is_broken.py`, `exiting_actors_global_archive_is_broken.py`, `nested_archives_stay_broken.py`, `exiting_concurrent_actors_archive_is_broken.py`, `tasks_global_archive_is_broken.py`, `tasks_archives_end_with_their_workers.py`, `workers_end_spares_a_later_version.py` and `ended_actors_command_is_cut_short.py`.

## A thread that went on

An exiting actor's threads were frozen, but the end of any call thawed them, and one that had been preempted was not waited for. It then used HDF5 beside its exit handler. The worker crashed, and once a file was left unreadable.

| `concurrency/exiting_concurrent_actors_archive_is_broken.py`, 24 or more at once | Runs with a crash |
|---|---|
| Waiting until the others wait | 14 of 48 |
| And no thaw | 1 of 88 |
| And waiting for the one that has the turn | 0 of 96 |

That program fails only if a file is broken, which is far rarer than the crash. A thread that stays in native code for 5 s is not waited for.
