# W2: a dormant task repeated what it had done

**How it showed.** With no fault, tasks of a deep chain that had appended a line by native code appended it twice. So did those that had sent a datagram or a signal.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** The fix of [C5](C5-one-task-to-a-process.md) replays a blocked task, and its worker agreed to that unless it knew of a reason not to. Any program with over 256 blocked tasks on a node met it.

**Fix.** Dormancy is now the last resort. The node's offers are dropped until memory or a limit runs short, or there are 2,048 workers (`runtime/src/sessions/crowding.rs`).
And a worker refuses if the kernel has counted more bytes written than the engine and the logged files account for (`client/src/worker/footprint.rs`). It also refuses once
something was too large to record, and after `ctypes`, a signal, a datagram or shared memory (`_worker/inputs/unlogged.py`).

**Tests.** `tests/bugs/files/dormant_task_repeats_native_write.py`, and in `tests/test_dormancy.py` the reasons to keep a process and `test_a_machine_with_room_makes_no_task_dormant`.
The thresholds have a unit test only: no real machine was filled.

**Cost.** A deep program takes up to 2,048 more processes on a node, some 11 GB if there is room (*estimated*). More tasks refuse, and a chain of thousands of those exhausts a machine.
The counts are of the process, so a worker that has refused once always does. A logged command or copy that wrote anything counts as unknown, and so does writing a `.pyc`.

## What it had read

A dormant task whose calls depended on a file that native code had read, or on a global that an earlier task had left, made them again or gave another result.
So did one that had looked at a clock or a file since its last call, as that part of its tape was still in its process.

The tape is now sent first. A worker refuses if the kernel has counted any read but a module's or the engine's own. To count bytes, and allow recorded ones, missed the reading of an empty file. Only a process's first task is made
dormant, and it wakes in a new process. An extension module's `mkdir` or `send` is counted nowhere, so a worker that has loaded one is kept until the machine is full. By then
the kernel is about to kill a worker, whose task would be replayed just the same.

The tests are `dormant_task_repeats_call_after_native_read.py`, and three in `tests/test_dormancy.py`. It costs a fork for each waking, and more tasks keep their processes.

## What native code changes without writing

On a machine that was full, or with `UPWELL_BLOCKED_TASKS`, an extension's `mkdir` or `send` was made again with no fault. Stubs now count the calls of libc that make, move or remove a name, open a file
for writing, send a message or signal another process (`python/src/noise`). A worker that has made one refuses. The test is `tests/bugs/files/dormant_task_repeats_native_mkdir.py`, which tries only `mkdir`.

## Any other system call

A change by another function, such as `mknod` or `ioctl`, or by a call that passes libc by, was still made again. No list of functions could be complete, so the kernel now shows every call of a worker's first task
(`python/src/noise/filter.rs`). At the first that is not known to be harmless the filter is lifted, the call is made as it was, and the task keeps its process.

It is *syscall user dispatch*, and not seccomp. So it needs no `no_new_privs`, passes to no thread or child, and is lifted before anything blocks or handles SIGSYS. Only a worker that starts beside 128 others
of its template has it, or any with `UPWELL_BLOCKED_TASKS`. The rest are never made dormant.

The test is `tests/bugs/replay/dormant_task_repeats_unwatched_change.py`. To look for harm, 439 tests of tasks, crashes, images, signals, PyTorch and the standard library were run once with the filter in every worker, and all passed.

The engine must not block SIGSYS itself. Its claims on files did for a while, and no task that had written a file was then made dormant, as `tests/test_dormancy.py` showed.

It costs a signal for each system call of such a task, which was not measured. A deep program keeps up to 128 more processes, and more tasks refuse.

## No dormancy without the net

The filter became [the net](../the-net.md), which every worker has, and the kernel's counts and the stubs for `send` went. Before Linux 5.11, in a sandbox that refuses it, and anywhere but on x86-64 with glibc, a rarer call had still been made again.
There no task is now made dormant, and `upwell status` says so. The test is `tests/bugs/replay/dormant_task_repeats_change_with_no_filter.py`.

**Cost.** On such a machine a deep enough program runs out of memory, where it used to finish.
