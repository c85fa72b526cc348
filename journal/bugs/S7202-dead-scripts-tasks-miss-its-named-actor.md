# S7202: a script's named actor ended ahead of its saved tasks

**Found by** a tester. ERROR, and the actor's state LOST. Once their script had gone, its tasks could not look up its named actor or group.

**Cause.** The end of a lease gave up its holds at once, and nothing else holds an actor that is found by name.

**Still open.** Retaining them until the program was over made the first test right, and [was undone](S7214-kept-names-starved-their-tasks.md). To pass the handle to the task is right.

**Tests.** `dead_scripts_tasks_miss_its_named_actor.py` and `ended_jobs_tasks_miss_its_named_actor.py`, in `tests/bugs/jobs`.
