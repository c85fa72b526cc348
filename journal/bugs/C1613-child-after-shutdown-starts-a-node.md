# C1613: a child that is started after `shutdown()` submits to a private node

**Found by** review of the fix for [C1100](C1100-program-changes-cluster.md), which missed it.

**Cause.** A child is told of its parent's cluster only while the parent is connected (`_core/heritage.py`).

**Still open.** No fix has been tried. The test is `tests/bugs/clients/child_after_shutdown_loses_its_task.py`.
