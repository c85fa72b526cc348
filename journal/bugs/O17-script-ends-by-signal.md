# O17: a submitted script that sent itself SIGTERM was run again

It was taken for a crash. A `KeyboardInterrupt` gave the status 1, and `os.closerange` crashed the job, since it closed the worker's session.

**Found** during the work on these fixes. The check that showed it is not recorded.

A script that sends itself SIGTERM, SIGHUP, SIGINT or SIGQUIT, and has no handler for it, now ends with 128 plus the signal's number. So
does an uncaught `KeyboardInterrupt`. One whose handler passes on a signal that came from outside is still recovered, since its machine may
be going down. `os.closerange` passes over the descriptors that the engine had when the script began, or at its latest snapshot.

Tests: four cases of `test_a_job_ends_as_it_would_under_python`, and the two tests after it, in `tests/test_jobs.py`.

Cost: a script lists its descriptors twice for each snapshot.

A signal from the kernel or a child, as for `signal.alarm` with no handler, was still taken for a kill, and a loop of `os.close` still closed the
session. Signals that would end the script now have a native handler, of which Python is not told. It ends the script with the signal's status if
that comes of its own timer, limit or pipe, or from a process of its job ([O7](O7-stop-job.md)). Any other has its default action, and the script is
recovered. `os.close` passes over the engine's descriptors too.

Tests: `tests/bugs/jobs/submit_reruns_script_that_alarm_ends.py`, and four more cases of the same test.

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

**A signal that a handler passed on** was always taken for a kill from outside, since Python is not told the sender. So was one that a script sent itself if it had ever had a handler for it.
A native handler now stands in front of Python's, and notes whether a stranger has asked the script to end. Until one has, what the script sends itself is its own doing.

**`os.dup2` and `os.fdopen`** reached the engine's descriptors, which began at 3. A worker now has those from 40 on, also once it has been restored (`_descriptors.py`). `os.fdopen` finds them closed, and `os.dup2` from
`/dev/null` passes over them. Any other `os.dup2` onto one raises `EBADF`.

Tests: five more cases of the same test. That of a SIGTERM from outside had the script send it by C's `kill`, and now sends it from outside. Cost: some 80 system calls as a worker starts, and as many for each of a script's snapshots.

**Native code, or `open` given a bare number,** could still close the engine's descriptors, and the script then crashed at each attempt. The stubs of the C library now change the arguments of `close`, `close_range`, `closefrom`,
`dup2`, `dup3` and `fdopen`, and of `syscall` for the first two, so that these pass over them (`python/src/noise/guard.rs`). A `close` in a library's own thread is left alone, for the reason in [O150](O150-thread-cannot-close.md).

Test: six more cases of `test_a_job_that_closes_all_descriptors_keeps_its_cluster`. Cost: a look through some twenty numbers for each such call. Not measured.

**A script that was stopped between two attempts** kept only the 64 MB that were still in its file, since the values with the rest were held by its worker. Once the file is to lack a piece, that is now pinned, and its ID is
listed beside the file. If no machine that is up has the file, `wait` says so. To have the job hold the pieces would outlast that machine too, but needs a record of its own.

Test: `killed_script_keeps_only_its_last_output.py`. Cost: a save for each 4 MB beyond the first 64.

## Still open

A signal was taken for a kill from outside if its sender had gone, as a grandchild may have: `submit_reruns_script_that_a_gone_process_signals.py`. The kernel tells only its PID and its user, which
are all that it tells of an operator's `pkill` too, and after that the script must be recovered. So the script would need a list of all its descendants, past ones too. Two sources were tried in a small program, as an ordinary user:

- The kernel's process connector refused, with `EPERM`, in a PID namespace.
- `perf_event_open` did name the sender. But it needs a ring for each core, since one for all is refused. An image cannot hold those, containers commonly forbid the call, and a service's filter of system calls may
  answer it by killing the process. That would put every script at risk, so it was not built in.

The filter of [A2](A2-kills-redraw-inputs.md) now names the sender beforehand. That leaves a child with no filter.

[The net](../the-net.md) now keeps the engine's descriptors from a `close` that passes the C library by, which two more cases of the same test show. Where there is no net, that still closes them.
