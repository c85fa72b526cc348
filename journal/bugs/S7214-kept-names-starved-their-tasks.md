# S7214: named actors that outlived their script starved its tasks

**Found by** the tester of a fix for [S7202](S7202-dead-scripts-tasks-miss-its-named-actor.md), which had brought both faults.

- HANG: a script's named actors or group held the cores for which its last tasks waited, and were kept until those had run.
- LOST: named actors were ended all at once, so one's hook could not call another.

**Fix.** That change is undone. To keep only those with no resources would not do, since they may hold others that have some. A whole fix must suspend them when their room is wanted, and end holders ahead of what they hold.

**Tests.** `dead_scripts_named_group_starves_its_tasks.py` and `named_actors_hook_loses_its_last_call.py`, in `tests/bugs/jobs`.
