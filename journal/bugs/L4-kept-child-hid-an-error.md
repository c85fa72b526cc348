# L4: a child that ran inside its parent blocked a `get` that should have raised

**How it showed.** A declared task's `get` of a list never raised, although one of the list had failed.

**Found by** the audit of `d39d859`.

**Cause.** The thread that asked was busy running another of the list, a kept child, which blocked.

**Fix.** No child runs in its parent's process: see [C5](C5-one-task-to-a-process.md), which also has the cost.

**Test.** `kept_child_hides_an_error.py` in `tests/bugs`.
