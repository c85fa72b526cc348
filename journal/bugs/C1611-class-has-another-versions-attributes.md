# C1611: an instance showed the class attributes of another version

**Found by** review of the fix for [C1104](C1104-value-rewinds-a-class.md), which brought the first two of these.

**How it showed.** A script changed an attribute of its class. An actor whose code named the class never saw that. A task that read several values saw the first one's version in all. An old argument, or another function's code, left its version to the next task on that worker.

**Cause.** A process has one class for all versions, and either took a pickle's whole or ignored it.

**Fix.** Each loaded function keeps its version, and puts it back before its task. Running code merges: it has a digest of each attribute as that came, and takes the sender's only if its own still has that digest. So a list that was changed in place is noticed. `_core/classes.py` lists the rules. An actor's pickle holds the digests, or after a recovery it would take its callers' changes for its own.

**Tests.** `actor_ignores_its_arguments_settings.py`, `task_reads_first_version_of_a_class.py` and `argument_changes_later_tasks_class.py` in `tests/bugs/clients`. `tests/test_callers_code.py`.

**Cost.** A worker pickles the attributes of a script's class once or twice more whenever it gets an instance, or an actor is given one. Not measured.

**It brought four bugs,** which the tester of the fix found. An old value rolled an actor's class back, and one actor took another's changes. A script now stamps its class with a number, which rises when the attributes change, and with their digests. An actor takes only what a later stamp vouches for (`old_value_rolls_back_actors_class.py`, `peers_message_changes_actors_class.py`). So the script too pickles each attribute twice. Attributes that were alike were swapped all the same, and now stay (`alike_class_replaces_the_one_in_use.py`). A digest ran the user's `__getstate__`, and now reads such an object's fields (`digest_runs_hooks_of_live_attributes.py`). A class that a task has defined has no stamp, and an actor keeps its version of that.

**Rejected.** Comparing the globals of methods too would split a method's globals from those of the actor's other code.

**Beside it,** a task's argument reset the attributes that it brought, but left those that an earlier task had added. They now go with their version (`warm_worker_resets_half_of_a_class.py`), so a cache in such an attribute is filled again by each task that is given an instance.

**The stamps brought one more.** An actor ignored a task's change to a class that had come with its constructor's arguments. A direct argument now needs no later stamp, unless the class is part of the actor's code (`actor_ignores_newer_settings_of_its_argument.py`).
