# R2752: a fork of a warm worker raised `SessionLost` as it changed a file

**Found by** the tester of the core, with no failure. The fix for R1403 had brought it.

**Cause.** A warm worker looks for inherited state ahead of a task's first output. A fork had that listener too, and it began a cut through the parent's session.

**Fix.** A fork drops it. The parent still looks at its own first output.

**Test.** `processes/fork_of_a_warm_worker_cannot_write.py`.

**Cost.** None.
