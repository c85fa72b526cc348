# U7129: long call silently begins again after a reload

**Found by** a tester of 0.3.0. TWICE, with no fault. The learner trains in one long call. An evaluation task pauses the job, and is mended by `--reload`. Much later the learner raises for another reason, here a loss that is once not finite. Seen: the job does not pause, and nothing is printed. The call begins again from its first line, so all its updates are applied and logged twice. The job ends with status 0. Right: the job pauses at that error, as it does if there has been no reload. In the control the evaluation has no bug, so nothing is reloaded.

**Cause.** Any step that had begun before the latest edit was tried again at once, whatever it had raised.

**Fix.** That is done only if the edit was the answer to an error of the same function and class, at the same lines. Any other pauses.

**Test.** `tests/bugs/mending/long_call_silently_begins_again_after_a_reload.py`.
