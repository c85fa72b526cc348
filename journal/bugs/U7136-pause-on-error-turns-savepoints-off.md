# U7136: pause on error turns savepoints off

**Found by** a tester of 0.3.0. A broken promise, with no fault. A learner with a GPU trains in one long call, and has `upwell.savepoint()` in its loop, as in docs/recovery.md. The job is submitted with `--pause-on-error`. Seen: no savepoint is ever taken. A warning says that it "was reached from outside the method", and the next advises calling `savepoint()`. So a death or a parking replays the whole training from its first line, on a GPU whose last bits may differ. Right: a few seconds to replay, as without that flag. The control submits without the flag.

**Cause.** With the flag each call goes through `TaskRun.perform`, which a savepoint did not know as a method's caller.

**Fix.** It does now. Such a savepoint also holds the call's arguments, since a call that goes on from it may pause and begin again. None is taken in a frame whose file has been edited since it began.

**Test.** `tests/bugs/mending/pause_on_error_turns_savepoints_off.py`.
