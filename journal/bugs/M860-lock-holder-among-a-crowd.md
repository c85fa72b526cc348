# M860: tasks that share a file's lock pile up on a crowded machine

**Found by** the main job on sixteen machines. Its collector's tasks waited by the hundred, each in a process of its own, and their timings were lost.

**Cause.** Recording a file's use takes processor time and saves while the lock is held, and the holder has only its share of a core.

**Still open.** [Favouring tasks failed](../checkpoints-that-keep-up.md#what-failed-tasks-ahead-of-actors). With one save and one look at the maps fewer, 335 were still waiting at the end of a run.
To favour a worker for just as long as it holds a lock has not been tried.
