# C10: different classes got one ID

**How it showed.** Two tasks returned instances of local classes that differed only in the order of a dict. Reading the second
changed the first.

**Found by** the audit of `d39d859`.

**Cause.** A returned class's ID left out its task, so that a re-run from lineage would give the same bytes.

**Fix.** The task is always in the ID, and such a result is copied rather than recomputed (C1).

**Tests.** `tests/bugs/code/returned_classes_are_merged.py`.

**Cost.** A reader loads one class for each such task, as with plain cloudpickle.
