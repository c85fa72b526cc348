# C1611: an instance can show the class attributes of another version

**Found by** review of the fix for [C1104](C1104-value-rewinds-a-class.md), which brought the first two of these.

**How it shows.** A script changes an attribute of its class. An actor whose code names the class never sees that. A task that reads several values sees the first one's version in all. And an old argument leaves its version to the next task on its worker.

**Cause.** A process has one class for all versions, so either the reader's attributes or the value's must give way.

**Still open.** The fix for C1104 stays, since reading a value undid the reader's own changes. To fill only the attributes that the reader has not changed was weighed, but not built: it would miss a list that was changed in place.

**Tests.** `actor_ignores_its_arguments_settings.py`, `task_reads_first_version_of_a_class.py` and `argument_changes_later_tasks_class.py` in `tests/bugs/clients`.
