# F2704: an actor that ended in good order left its HDF5 file, shelf or gzip stream unreadable

**Found by** the tester of clients.

**Cause.** Only a file from Python's `open` gave an actor [its last step](F2551-ended-actor-loses-its-buffers.md). And beside a thread, only the actor's own attributes were finalised.

**Fix.** So does a file that native code has open for writing, and an attribute that is a mapping with a finalizer, if the actor has written any file (`effects/files/buffers.py`).
Each stream that wraps an open file is closed, outermost first, wherever it is kept.
At first any attribute that could be closed counted. An actor with a pipe then waited 30 s for its child (`files/ended_actor_keeps_its_core_for_its_child.py`).

**Cost.** More actors are recovered only for that step. Each reply looks at a list of what native code has opened.

## Wherever it is kept

An archive in a global, or within another object, stayed unfinished. Now whatever has a finalizer and wraps an open file is closed, and so is every shelf. An actor that has loaded `shelve` and written a file gets the last step, and so does one with a `FileIO` of its own making.
If native code still has a file open for writing, the process ends by C's `exit`, whose handlers are how HDF5 finishes its files in plain Python too. To clear the modules' globals, as the interpreter does, would pull them from under the actor's threads.
An actor that ends itself runs those handlers before it tells its node, unless it has threads or a loop: one that hung beside them would leave its callers waiting for good.

**Still open** is an archive that a task leaves in a global (`extras/tasks_global_archive_is_broken.py`). The next task may go on writing to it, so it can be closed only as the worker ends. A worker for tasks has no last step, and is killed at any time with nothing to recover it from.
No attempt was made at a command that is still reading from an actor's pipe, or at C's handlers in a concurrent actor that ends itself.

**Tests.** `ended_actor_leaves_broken_archives.py`, `ended_actors_global_archive_is_broken.py`, `exiting_actors_global_archive_is_broken.py` and `nested_archives_stay_broken.py` in `tests/bugs/extras`.
