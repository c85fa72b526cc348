# C2457: the merging of a class's versions gave stale attributes, and broke upgrades

**Found by** the testers of the clients and of the operator's tools. The fixes for [C1611](C1611-class-has-another-versions-attributes.md) had brought all seven.

| How it showed | Cause | Fix |
|---|---|---|
| An actor ignored what a task had set, even in its constructor's argument | A class of its code followed only a script's stamps | A direct argument is its caller's present version, and always counts. So does any of a constructor's |
| A method read an old global | Digests left out globals | Each global is compared as an attribute is |
| An attribute that had only been used was never updated | A lazy cache changed its digest, which passed for the actor's own change | An attribute that the script has changed since is always taken |
| A task read an old version from a queue | `get` never changed a class of the code | It does if the value's stamp is later |
| A warm worker lost a loaded table | Every argument removed the attributes that a task had added | It does so only if it also undoes one that the task has assigned |
| An upgrade killed actors, and ran finished children again | Every class was stamped, which changed its digest | Only a driver or a script of format 37 begins a stamp |

The first fix took all the methods anew if any global differed, and counted only assignments as the reader's own changes. Its tester showed that this parted an actor from its globals, and let a returned instance rewind a list. Two classes of one name also had one digest, and putting a task's enum back raised.

Calls of formats 35 and 36 were replayed by the new rules, which changed an actor's state. A class with no stamp now follows each pickle, as it did then.

**Tests.** The programs of this ID in `tests/bugs`.

**Cost.** A script hashes the globals of a class's methods whenever it sends that class, and so does an actor that is sent it. Not measured.

## Four that the last release got right

| Program in `tests/bugs` | Fix |
|---|---|
| `stored_configs_all_take_the_last_rate.py` | A class that only a type hint has brought follows each argument, of any age, as it would without the hint. An actor walks its code once to find those |
| `tasks_stored_policy_arrives_stale.py` | A task that has changed a class says from which version. That counts behind a ref too, unless the actor has a later one |
| `used_global_is_never_updated.py` | A global that no other class of the actor's uses is as an attribute, which the script may set anew |
| `scripts_reset_never_reaches_actor.py` | None |

At first an old ref also set back a hinted class that a call had brought since, as the tester of the fix found (`old_ref_sets_a_hinted_class_back.py`). A direct argument now makes the class the actor's.

**No one rule gets them all right.** The release let every pickle overwrite the class, as Ray does. That fails `old_value_rolls_back_actors_class.py`, `peers_message_changes_actors_class.py` and `returned_job_rewinds_actors_class_state.py`. The first of those sends its actor the same as `stored_configs_all_take_the_last_rate.py` does, and wants the other answer.

**Still open.** An attribute that the script sets to its former value passes for unchanged. Its pickles are just those of a script that leaves the attribute alone, whose actor must keep its count (`tests/test_callers_code.py`), and Python reports no assignment to a class.

An actor whose code uses the class still ignores an older stored value, and one that another actor has changed. Only a script overrides an attribute whose lazy cache the actor has filled.

## The guesses are gone

The "last release" above is 0.1. Against 0.2.0 these rules had made right programs wrong:

| Program | 0.2.0 | The guesses |
|---|---|---|
| A class came with a constructor's argument, the actor decays its rate, and the script sends the first rate again | The first rate | The decayed one |
| The same class has a sentinel, and a new instance is compared with it | Equal | Unequal |
| A type hint names the class, and an old value comes | The script's settings | The old ones |
| An actor of 0.2.0 is replayed | | Its pickles have no stamp, so it took each |

[C1611's rule](C1611-class-has-another-versions-attributes.md#one-rule) replaces them all. `tests/test_class_versions.py` has the first two, `stored_configs_all_take_the_last_rate.py` the third, and `upgrades/upgrade_replays_0_2_0s_class_by_new_rules.py` the last.

That third program now expects what was its symptom. This is by design, and no fix: an older value does not set back a class that an actor's code names.

**Given up:** `upgrades/upgrade_replays_a_class_by_new_rules.py`, which fails in 0.2.0 too. 0.1 let each pickle overwrite an actor's class, and 0.2.0 let none. Their stored code, arguments and programs have the same fields and names (compared file by file), so a replay cannot tell which rule had run. It takes the later release's. Code now carries its format.

**One more attempt.** The constructor's input log does tell the two apart: only 0.2.0 and later record `tracebacks.are_logged` there. So [an actor without that entry took each pickle](../patches/first-releases-actors-take-each-pickle.diff), as in 0.1.

| Program in `tests/bugs` | Now | With that |
|---|---|---|
| `upgrade_replays_a_class_by_new_rules.py`: from 0.1 straight to this release | `[3, 3, 3]` | Right |
| `upgrade_through_0_2_0_keeps_an_actors_class.py`: made in 0.1, used in 0.2.0 | Right | A count of 1 for 3 |

The rule belongs to each call, and a call has no such entry. So it was not kept. A shard does know the format of its last primary, and could mark its actors' calls at an upgrade that skips 0.2.0. That takes a stored mark which moves with an actor, and is **not built**.

A second reading found that attempt real, though it is no proof.
