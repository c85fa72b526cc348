# S7200: an actor that ended with its program lost its open files

**Found by** a tester. LOST, silently, with no fault. A logger whose handle was in a task's globals, in a stored value or in a cycle was killed when its script ended. Its files stayed empty, and its `__ray_shutdown__` never ran.

**Cause.** A departed driver's values are retained, so such an actor never loses its last handle. It was ended by `ActorMessage::Orphan` or `Expel`, and only `End` ran hooks.

**Fix.** All three dismiss an idle actor in the same way.

One in a placement group was still killed, by the end of that. So a program that has groups now ends its actors first, and its groups two quiet polls later (`tests/bugs/jobs/orphan_in_a_group_loses_its_open_files.py`).

**Left.** Such actors end all at once, so the hook of one cannot call another.

**Test.** `tests/bugs/jobs/orphaned_actor_loses_its_open_files.py`.
