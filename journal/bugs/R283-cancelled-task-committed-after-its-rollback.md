# R283: a cancelled task that had rolled back went on to commit

**How it showed.** Its handler had made a call, and its node died. The replay ran its body to the end.

**Found by** programs written to test a fix for [R273](R273-cancelled-task-skipped-its-finally.md), which had caused it.

**Cause.** That held the interruption back until the replay had repeated every call, including those that only the handler makes.

**Fix.** It was undone.

**Test.** `tests/bugs/sqlite/cancelled_task_commits_after_its_rollback.py`.

**Cost.** R273 is open.
