# O11: a submitted script that ended with `os._exit(0)` was run four times, and failed

Any end but a return or an exception was a worker's crash. In a script, `os._exit` now finishes the step with its status, from any
thread, and flushes nothing. `os.exec*` runs the program as a child, and finishes with its status. See [O1](O1-script-exit.md).

Tests: `tests/bugs/commands/submit_reruns_script_that_exits.py`, and `tests/test_jobs.py`.
One test of `tests/recovery/test_divergence.py` crashed its script by `os._exit`, and now does so by a signal.

`exit()` in C code finishes the step too. So does `_exit()`, which runs no handler: the script's process makes its own copy of that
function begin with a jump (`crates/python/src/script/traps.rs`). Test: `submit_reruns_script_that_exits_in_c.py`.

The node learns the status too, but the session and the last of the output have ended with the process by then. A filter that traps the system
call would pass to every program that the script starts, and could not be taken off.

## Still open

The jump needs x86-64, glibc and a `/proc/self/mem` that can be written, and code that makes the system call itself, as Go's does, passes it by. Such
an end is a crash, as before: `submit_reruns_script_that_exits_by_system_call.py`. Nothing in the process can see it but a filter. A fix would have the
node finish the step, from the status and the output's files ([O16](O16-output-of-a-crash.md)). That has not been tried.
