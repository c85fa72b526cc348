# M2803: tasks, and any work during a drain, still failed for memory that actors took

**Found by** the tester of the core, in the fix for [M2500](M2500-actors-kill-each-other.md).

**How it showed.** While its machine was down, a task was killed beside an actor on each of the others, and raised `OutOfMemoryError`. And a clean stop ended an actor for good, where a kill did not.

**Cause.** Only actors were spared, and only for a machine that had died at work.

**Fix.** Tasks pause and move on too, and any machine counts that is neither alive nor forgotten. Work that has waited for one goes round again when it is back: at first it had used up its moves by then, and failed beside it.

**Test.** `memory/lost_machine_fails_tasks_by_memory.py`.

**Cost.** A paused task keeps its cores. [M2800](M2800-huge-call-waits-for-a-dead-machine.md) now holds for tasks, and after a drain.
