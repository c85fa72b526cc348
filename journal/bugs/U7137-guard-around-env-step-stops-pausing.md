# U7137: guard around env step stops pausing

**Found by** a tester of 0.3.0. A broken promise, with no fault. The project has `try: env.step(action)` with `except ValueError`, for physics that blow up. Its learner also has a method called `step`, which gets a batch. That method raises a `ValueError`, as NumPy does for a wrong shape. Seen: the call does not pause, and nothing says why. Its error is its result, so the script's `get` of that ref fails again after each `--reload`. With `except Exception`, `submit` says that the line "catches any error around a get", and nothing in the job can pause. Right: the call pauses, and goes on mended. The control calls it `env.advance`.

**Cause.** Any call of a method named `step` was taken for a `get`, since an actor's method of that name had one.

**Fix.** An actor's method counts only where it is called on `self`. A plain class's method still counts by its name.

**Test.** `tests/bugs/mending/guard_around_env_step_stops_pausing.py`.
