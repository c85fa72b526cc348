# C1611: an instance showed the class attributes of another version

**Found by** review of the fix for [C1104](C1104-value-rewinds-a-class.md), which brought the first two of these.

**How it showed.** A script changed an attribute of its class. An actor whose code named the class never saw that. A task that read several values saw the first one's version in all. An old argument, or another function's code, left its version to the next task on that worker.

**Cause.** A process has one class for all versions, and either took a pickle's whole or ignored it.

**Fix.** Each loaded function keeps its version, and puts it back before its task. Running code merges: it has a digest of each attribute as that came, and takes the sender's only if its own still has that digest. So a list that was changed in place is noticed. `_core/classes.py` lists the rules. An actor's pickle holds the digests, or after a recovery it would take its callers' changes for its own.

**Tests.** `actor_ignores_its_arguments_settings.py`, `task_reads_first_version_of_a_class.py` and `argument_changes_later_tasks_class.py` in `tests/bugs`. `tests/test_callers_code.py`.

**Cost.** A worker pickles the attributes of a script's class once or twice more whenever it gets an instance, or an actor is given one. Not measured.

**It brought four bugs,** which the tester of the fix found. An old value rolled an actor's class back, and one actor took another's changes. A script now stamps its class with a number, which rises when the attributes change, and with their digests. An actor takes only what a later stamp vouches for (`old_value_rolls_back_actors_class.py`, `peers_message_changes_actors_class.py`). So the script too pickles each attribute twice. Attributes that were alike were swapped all the same, and now stay (`alike_class_replaces_the_one_in_use.py`). A digest ran the user's `__getstate__`, and now reads such an object's fields (`digest_runs_hooks_of_live_attributes.py`). A class that a task has defined has no stamp, and an actor keeps its version of that.

**Rejected.** Comparing the globals of methods too would split a method's globals from those of the actor's other code.

**Beside it,** a task's argument reset the attributes that it brought, but left those that an earlier task had added. They now go with their version (`warm_worker_resets_half_of_a_class.py`), so a cache in such an attribute is filled again by each task that is given an instance.

**The stamps brought one more.** An actor ignored a task's change to a class that had come with its constructor's arguments. A direct argument now needs no later stamp, unless the class is part of the actor's code (`actor_ignores_newer_settings_of_its_argument.py`).

## One rule

Each fix above added a guess, and [C2457](C2457-classes-merge-by-guesses.md) shows what those brought. `_core/classes.py` now has one rule: a task has a class as its arguments have it, or else its code. A later value sets only what the defining process has changed *since*, and the reader has not.

| Choice | Why |
|---|---|
| A stamp has a number for each changed part, and not one for the class | With one number, a relay's own change rode on the script's |
| Numbers are counted, and not read from a clock | A replay counts alike |
| The stamp stands in a digest for the empty dict that it replaces | Whether a warm worker has one may differ from its replay, and 0.2.0's digests must hold |
| An actor also heeds the task that created it, and no other | Training loops run in tasks. To heed all would let a result carry one worker's `device = "cpu"` into an actor, which 0.2.0 did not. The stamp lists the task's actors, since an ID of theirs outlasts its replay |
| A class that an actor's code does not name follows each call, as in Ray and 0.2.0 | To protect it makes the first two programs of C2457's table wrong |
| Ahead of a task, only the attributes in which versions differ are put back, with the methods | To load the code again, or to put all back, loses a table whose flag is a global |
| A function's mark is fixed when it is first seen | Or a counter in a closure would replace the method, and part it from the actor's variables |

**Tests.** `tests/test_class_versions.py`: 13 of its first 18 fail in 0.2.0. Of the 32 older programs, 13 were right in 0.2.0 and 27 are now, with all those 13.

**Cost.** A value with no class of a script's costs the same, and a class that never changes has the same bytes. A class that travels by value is marked at each end. The least of 15 runs of 500, in µs, on a busy machine:

| An instance of | To pickle, 0.2.0 | Now | To load, 0.2.0 | Now |
|---|---|---|---|---|
| A class with three methods | 57 | 70 | 18 | 25 |
| Its subclass, with a dict | 59 | 88 | 21 | 40 |
| A dataclass | 115 | 136 | 37 | 48 |

A change in place cannot be seen without hashing, so a large attribute is hashed whenever it is sent. One with hooks of the user's counts by its identity beyond 1 MB, since those may leave a data set out of its pickle.

**Given up,** where both sides change one part. A class has one value for it, and `isinstance` needs one class. The reader keeps its own, with a warning: an error would break every instance counter (`used_attribute_is_never_updated.py`, `used_global_is_never_updated.py`). Two pairs of programs send the very same bytes and want opposite answers, so each has 0.2.0's:

- A script that assigns the value that it had (`scripts_reset_never_reaches_actor.py`), and one that leaves an actor's counter alone.
- A kept instance that compares itself with a sentinel (`alike_class_replaces_the_one_in_use.py`), and a new one that does.

A second reading ran 14 new programs, of which 7 were wrong in 0.2.0. Twelve were right, and two gave what 0.2.0 gives. It ran the four above in 0.2.0 too, where each fails, and found the argument sound.
