# F123: what a library's thread had written for an actor's calls was written again

**How it showed.** Five calls each added one to a Zarr array. After a node's death it held ten. Five lines that were logged by loguru with `enqueue=True` became ten too. Nothing was said.

**Found by** programs written to test third-party libraries.

**Cause.** Each library starts a thread in the constructor, which outlives that step and so has no tape. [K23](K23-listener-logs-twice.md) had cured that for one class alone.

**Fix.** A change to a file by such a thread is noise, so a plain actor's next reply has a checkpoint (`note_stray_change` in `_worker/inputs/outside.py`). Two things then kept those actors from a snapshot.
A thread that waited in `os.read` seemed to be in the engine's code. And Zarr's was at times still on its way back from answering the call, so a reply now waits up to 0.5 s for threads to come to rest.

**Test.** `tests/bugs/appends/thread_of_a_library_appends_twice.py`.

**Cost.** An actor whose library writes for each call is checkpointed with each reply. Not measured.

**Still open.** What the thread wrote since the last reply is written again. So is all since the last checkpoint if the actor's calls overlap (`thread_of_a_library_appends_twice_for_an_async_actor.py`), or if the thread keeps open a file that it
opened after its step had ended. Nothing has been tried for those.

**The later fix.** [The file counts what the thread has appended](../native-files.md#a-librarys-thread) (`tensorboard_points_written_twice.py`). A thread that adds the time itself, or rotates its file, still repeats lines (`thread_of_a_library_stamps_its_lines.py`).

**Such a thread's changes now [wait for cuts](../covered-changes.md),** whatever their bytes. What is left where there can be none is not fixed, and is merged into [F13](F13-native-readers.md).

**A task's points were split over two files,** as CI showed. The file is named by a PID, so a replay gives it the new one. That replay then turned to its cut in reserve, which went on under the old name.
The test had passed whenever the two names happened to sort in order, and now counts the files. A replay now turns to any reserve before it renames the file (`effects/files/pid_names.py`). So such work has its connections reset.
