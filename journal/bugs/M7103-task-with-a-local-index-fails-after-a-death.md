# M7103: task with a local index fails after a death

**Found by** a tester of 0.3.0. ERROR in place of a result. It takes one ordinary fault: a machine dies or reboots. Right: the retry makes the file, as a plain re-run would, and returns. The control has no death. **The main job's `trace.take` is such a task, and its error ends the whole run with no verdict.** That happened in a run of six blackouts on a hundred nodes.

**Cause.** A replay was forbidden to create a file that had had another's contents on a disk which is lost, since an empty one must not pass for that. But this task had seen nothing of it.

**Fix.** For a task that holds only once its replay has been given something of the old file: bytes, its size or its status. Until then it begins the file, as a retry from its start would.

**Left.** A task that had read the file, and dies before it has closed it, still raises on a machine that lacks it. The main job's collector now leaves such an excerpt out.

**Test.** `tests/bugs/replay/task_with_a_local_index_fails_after_a_death.py`.
