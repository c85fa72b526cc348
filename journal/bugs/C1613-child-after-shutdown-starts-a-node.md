# C1613: a child that was started after `shutdown()` submitted to a private node

**Found by** review of the fix for [C1100](C1100-program-changes-cluster.md), which missed it.

**Cause.** A child was told of its parent's cluster only while the parent was connected.

**Fix.** The arguments by which a process would go back to its cluster are plain data in `_core/inherited_context.py`, and its children get them too. Their paths are absolute, so a change of directory does not matter.

**Test.** `tests/bugs/processes/child_after_shutdown_loses_its_task.py`.
