# O17: a submitted script that sent itself SIGTERM was run again

It was taken for a crash. A `KeyboardInterrupt` gave the status 1, and `os.closerange` crashed the job, since it closed the worker's session.

A script that sends itself SIGTERM, SIGHUP, SIGINT or SIGQUIT, and has no handler for it, now ends with 128 plus the signal's number. So
does an uncaught `KeyboardInterrupt`. One whose handler passes on a signal that came from outside is still recovered, since its machine may
be going down. `os.closerange` passes over the descriptors that the engine had when the script began, or at its latest snapshot.

Tests: four cases of `test_a_job_ends_as_it_would_under_python`, and the two tests after it, in `tests/test_jobs.py`.

Cost: a script lists its descriptors twice for each snapshot.

A signal from the kernel or a child, as for `signal.alarm` with no handler, was still taken for a kill, and a loop of `os.close` still closed the
session. Signals that would end the script now have a native handler, of which Python is not told. It ends the script with the signal's status if
that comes of its own timer, limit or pipe, or from a process of its job ([O7](O7-stop-job.md)). Any other has its default action, and the script is
recovered. `os.close` passes over the engine's descriptors too.

Tests: `tests/bugs/commands/submit_reruns_script_that_alarm_ends.py`, and four more cases of the same test.

Cost: the script's other threads go on for some 20 ms, and until its result is saved. That is as if the signal had come a little later, which
no program can rule out. The thread that spools its output wakes that often.

Those fixes ended scripts that `python` lets live:

- One that sent itself a signal which native code handles, as after `faulthandler.register`, or which it had blocked. The kernel is now asked for the action, and not Python.
- One whose library handles a signal and then calls the handler that it has replaced. The trap now does nothing unless it is the signal's own handler.
- One that blocked a signal, to take it by `sigwait`. The kernel gave it to one of the engine's threads. Those now block the usual signals.
- One with `os.close` as an attribute of a class, since the stand-in was bound to the instance.

Tests: four more cases of the same test.

Twenty-nine more endings were then compared with those under `python`. A child's SIGINT ended the script, and now raises `KeyboardInterrupt`. A signal whose handler the script had put back had lost its trap. And a child
that signalled and exited was often gone before the trap could ask whose it was, so the trap now also looks at which child the interrupted call has just reaped. Tests: two more cases of the same test.

## Still open

A signal is taken for a kill from outside if its sender has gone otherwise, as a grandchild may have: `submit_reruns_script_that_a_gone_process_signals.py`. The kernel tells only its PID and its user, which
are all that it tells of an operator's `pkill` too, and after that the script must be recovered. So is one that a Python handler passes on, since that is not told even the PID.
A script that closes the engine's descriptors by `os.dup2` or `os.fdopen` still crashes. No fix for that has been tried.
