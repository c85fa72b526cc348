# U7133: reload breaks a task not yet run

**Found by** a tester of 0.3.0. ERROR, with no fault. A paused job is mended by a new function in a helper module. The learner uses it, and so does the evaluation task, which the job has not yet called. Seen: the learner goes on. The evaluation fails with `AttributeError: Can't get attribute 'clip' on <module 'helpers'>`. It does not pause, so that error is its result for good. With a new module it is `ModuleNotFoundError`. A script that waits in a `get` fails alike on a value of a new class. Right: the job ends with the mended value. In the control the task has run once before the pause.

**Cause, from reading.** A process takes the edits only after it has unpickled what names them. _worker/run/library.py:103 loads the function before `Mender.begin`, and _worker/steps/mending.py:173 heeds after the `get`. The script had the edits when it pickled that function.

**Fix.** None yet. The tester proposed: heed the edits before a function or a value is unpickled, or on a failure to unpickle. In the control the task has run once before the pause.

**Test.** `tests/bugs/mending/reload_breaks_a_task_not_yet_run.py`.
