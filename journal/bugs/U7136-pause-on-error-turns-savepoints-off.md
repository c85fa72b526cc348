# U7136: pause on error turns savepoints off

**Found by** a tester of 0.3.0. Broken A broken promise, with no fault. A learner with a GPU trains in one long call, and has `upwell.savepoint()` in its loop, as in docs/recovery.md. The job is submitted with `--pause-on-error`. Seen: no savepoint is ever taken. A warning says that it "was reached from outside the method", and the next advises calling `savepoint()`. So a death or a parking replays the whole training from its first line, on a GPU whose last bits may differ. Right: a few seconds to replay, as without that flag. The control submits without the flag.

**Cause, from reading.** With a mender, _worker/run/serving.py:244 runs each call through `TaskRun.perform`, whose frame _worker/checkpoint/image/marks.py:112 does not allow.

**Fix.** None yet. The tester proposed: let a savepoint pass those frames.

**Test.** `tests/bugs/mending/pause_on_error_turns_savepoints_off.py`.
