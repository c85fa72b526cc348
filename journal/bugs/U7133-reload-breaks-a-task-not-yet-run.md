# U7133: reload breaks a task not yet run

**Found by** a tester of 0.3.0. ERROR, with no fault. A paused job is mended by a new function in a helper module. The learner uses it, and so does the evaluation task, which the job has not yet called. Seen: the learner goes on. The evaluation fails with `AttributeError: Can't get attribute 'clip' on <module 'helpers'>`. It does not pause, so that error is its result for good. With a new module it is `ModuleNotFoundError`. A script that waits in a `get` fails alike on a value of a new class. Right: the job ends with the mended value. In the control the task has run once before the pause.

**Cause.** A process took the edits only after it had unpickled what named them.

**Fix.** A step takes them before its code is loaded, and a `get` that cannot unpickle its value takes them and reads it again. The first process to hear of an edit waits two seconds, so that no other can be behind it.

**Test.** `tests/bugs/mending/reload_breaks_a_task_not_yet_run.py`.
