# O11: a submitted script that ended with `os._exit(0)` was run four times, and failed

Any end but a return or an exception was a worker's crash. In a script, `os._exit` now finishes the step with its status, from any
thread, and flushes nothing. `os.exec*` runs the program as a child, and finishes with its status. See [O1](O1-script-exit.md).

Tests: `tests/bugs/commands/submit_reruns_script_that_exits.py`, and `tests/test_jobs.py`.
One test of `tests/recovery/test_divergence.py` crashed its script by `os._exit`, and now does so by a signal.

`exit()` in C code finishes the step too.

## Still open

`_exit()` in C code is taken for a crash: `tests/bugs/commands/submit_reruns_script_that_exits_in_c.py`. No handler runs, and the
session and the output end with the process. Its node learns the status, but could not save the output. A filter that traps the system
call would pass to every program that the script starts, and could not be taken off.
