# B5803: a task raised for a change that its child had not made

**Fixed.**

**How it showed.** In the promise check, tasks whose threads forked children that append raised `NondeterminismError` in their recovery: "no snapshot had its child processes".

**Cause.** A child's first change was logged, and that was saved, before its cut was taken. A first cut is a whole image, and takes up to a second. A worker that died in that time had changed nothing, but its replay found the entry and refused to let the child write.

**Wrong guess.** That threads mattered. Forty threaded tasks came through random kills unharmed. The check's own record then showed that all four of its failures were tasks that had been struck in their first second.

**Fix.** The log is still consulted ahead of the cut, which would replace one in reserve. The entry is written after the cut, and before the child is answered.
Each of the two is given up on after 2 s without the interpreter. A second reading saw that they could then run in the other order, and log nothing. So the later now waits for the earlier. No test has that case.

**Test.** `tests/bugs/processes/task_dies_ahead_of_its_childs_first_change.py`.

**Cost.** One more delta for a work item's first such change.
