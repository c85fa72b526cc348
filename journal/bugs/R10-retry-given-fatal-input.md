# R10: a task's only retry was fed the input that had killed it

**How it showed.** With `max_retries=1`, one bad HTTP answer crashed the worker twice, though the server's next answer was good.

**Cause.** Inputs were drawn afresh only after two or three crashes, and each used a retry.

**Fix.** Exact re-runs of code that ended itself cost no retry, so each retry that is paid for has fresh inputs. See [A2](A2-kills-redraw-inputs.md).

**Tests.** `tests/bugs/reruns/retry_is_given_fatal_input.py`, and the marker's test in `tests/test_crashes.py`.

**Cost.** Up to three more attempts for each retry.
