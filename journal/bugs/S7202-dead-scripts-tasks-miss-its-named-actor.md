# S7202: a script's named actor ended ahead of its saved tasks

**Found by** a tester. ERROR, and the actor's state LOST. Once their script had gone, its tasks could not look up its named actor or group.

**Cause.** The end of a lease gave up its holds at once, and nothing else holds an actor that is found by name.

**Fix.** If a driver leaves work behind, its named actors and groups are retained until its program is over.

**Left.** The list of them is in the primary's memory, so it lacks those made before a failover. A submitted script's are not covered either (`tests/bugs/jobs/ended_jobs_tasks_miss_its_named_actor.py`): its handles are its worker's, and to keep its names for longer would hold up the job's next run.

**Test.** `tests/bugs/jobs/dead_scripts_tasks_miss_its_named_actor.py`.
