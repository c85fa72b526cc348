# O11: a submitted script that ended with `os._exit(0)` was run four times, and failed

Any end but a return or an exception was a worker's crash. In a script, `os._exit` now finishes the step with its status, from any
thread, and flushes nothing. `os.exec*` runs the program as a child, and finishes with its status. See [O1](O1-script-exit.md).

**Found by** the audit of `d39d859`.

Tests: `tests/bugs/jobs/submit_reruns_script_that_exits.py`, and `tests/test_jobs.py`.
One test of `tests/recovery/test_divergence.py` crashed its script by `os._exit`, and now does so by a signal.

`exit()` in C code finishes the step too. So does `_exit()`, which runs no handler: the script's process makes its own copy of that
function begin with a jump (`crates/recorder/src/traps.rs`). Test: `submit_reruns_script_that_exits_in_c.py`.

The jump needs x86-64 and glibc, and code that makes the system call itself, as Go's does, passes it by. A filter that traps the call would pass to every program that the script starts.
So a script leaves a *will* with its node: its result, but for the status and the end of the output (`runtime/src/sessions/wills.rs`). If its process exits, the node
fills those in and finishes the step. So the engine itself ends such a process only by a signal. The node has the output's pipes open too, and the script empties them by `splice`, so no byte is only in its memory.

Test: `submit_reruns_script_that_exits_by_system_call.py`. Cost: a round trip to the node as a script begins, and four of the node's descriptors while it runs. `Op::Will` is new.
Where `splice` cannot write to the temporary folder, what was printed in the last microseconds may be lost.
