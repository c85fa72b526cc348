# U7804: reload misses loops under way

**Found by** a tester. WRONG, silent, no fault. An actor has a loop under way: `run` of a Thread subclass, a generator `__iter__`, a coroutine given to `create_task`, or a generator that has read a constant. It is edited, `resume --reload` says that the job goes on with the edits, and the old code runs for good. docs/jobs.md: an edit is refused if the code is used by a thread or a generator. In the control the first two are named where they are started, and are refused; the others are left out.

**Cause.** A loop was found only by a use of its name, and only if it was itself edited.

**Fix.** A method with a loop that a library may call counts as under way, as does a coroutine that nobody awaits. So does what such a loop has read outside its innermost round.

**Test.** `tests/bugs/mending/reload_misses_loops_under_way.py`.
