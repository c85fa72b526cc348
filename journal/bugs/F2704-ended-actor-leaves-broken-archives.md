# F2704: an actor that ended in good order left its HDF5 file, shelf or gzip stream unreadable

**Found by** the tester of clients.

**Cause.** Only a file from Python's `open` gave an actor [its last step](F2551-ended-actor-loses-its-buffers.md). And beside a thread, only the actor's own attributes were finalised.

**Fix.** So does a file that native code has open for writing, and an attribute that is a mapping with a finalizer, if the actor has written any file (`effects/files/buffers.py`).
Each stream that wraps an open file is closed, outermost first, wherever it is kept.
At first any attribute that could be closed counted. An actor with a pipe then waited 30 s for its child (`files/ended_actor_keeps_its_core_for_its_child.py`).

**Cost.** More actors are recovered only for that step. Each reply looks at a list of what native code has opened.

**Still open,** with no attempt: a library's object that is kept only in a global (`extras/ended_actors_global_archive_is_broken.py`) or within another object (`extras/nested_archives_stay_broken.py`), a task's archive that is left open in one, a `BufferedWriter` that was made by hand, and a command that is still reading from the actor's pipe.

**Test.** `extras/ended_actor_leaves_broken_archives.py`.
