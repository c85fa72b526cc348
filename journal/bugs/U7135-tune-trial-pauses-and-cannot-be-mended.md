# U7135: tune trial pauses and cannot be mended

**Found by** a tester of 0.3.0. ERROR, with no fault. A Tune search is submitted with `--pause-on-error`, and one trial raises. The job pauses, and offers `--reload`. Seen: the trial's thread has ended, so its `train` raises "Should not have reached here. The TuneController should not have scheduled another `train`". That becomes the trial's error, in place of the user's own. Until someone answers, `max_failures` restarts nothing. Right: the trial goes on mended, or the job does not pause and Tune gets the true error. Needs Ray's libraries. The control lets the error through by `--raise`.

**Cause.** Any call with a user's frame in its traceback paused, also one whose error Tune had brought over from a thread.

**Fix.** A call that enters one of Ray's libraries first never pauses, so Tune gets the true error.

**Test.** `tests/bugs/mending/tune_trial_pauses_and_cannot_be_mended.py`.
