# M7103: task with a local index fails after a death

**Found by** a tester of 0.3.0. ERROR in place of a result. It takes one ordinary fault: a machine dies or reboots. Right: the retry makes the file, as a plain re-run would, and returns. The control has no death. **The main job's `trace.take` is such a task, and its error ends the whole run with no verdict.** That happened in a run of six blackouts on a hundred nodes.

**Cause, from reading.** python/upwell/_worker/effects/files/opening.py:382 (`_open_again`) calls `forbid_creation` for any file that was opened for reading and writing, was not empty, and is now on another disk. That guards an actor's state (F2114), but here nothing has been read, shown or changed.

**Fix.** None yet. The tester proposed: a task that has had no output and no effect starts afresh when a replay lacks its file. At least, forbid creation only once a recorded read has been used.

**Test.** `tests/bugs/replay/task_with_a_local_index_fails_after_a_death.py`.
