# F1312: a snapshot cuts a child's blocking write short

**Found by** a review of the fix for [F1301](F1301-snapshot-cut-a-write-short.md).

**How it showed.** With no fault, a child's one `write` of 1 MB to a pipe returned early. Its `epoll_wait` returned `EINTR`, and a socket's timeout began again with each snapshot, so that it might never end.

**Cause.** Children are stopped by `ptrace`, which interrupts a call as a signal does.

**Fix.** Such a thread is sent to a *sequel* (`snapshot/src/tree/sequels.rs`): a page of code that the tracer maps in the child, which makes the rest of the call and returns the result of the whole.
It uses no stack, since a goroutine has none to spare. The thread looks to the kernel as if it had been interrupted there, so a signal of its own still ends the call.

No call says how much of a timeout is left, and to begin it again would make an event loop's timers up to twice as late. `/proc/PID/sched` says when the thread last ran, by its core's own clock. So the tracer moves to that core for a moment, and reads its own (`sleeps.rs`).

**Tests.** `snapshot_cuts_a_childs_write_short.py`, and `tests/interception/test_blocking.py`, which blocks a child in forty ways under a stream of snapshots.

**Cost.** Two reads of `/proc` for each of a child's threads in each snapshot, and 24 kB of its addresses for each call that is cut short at one time. Not measured.
A child with a seccomp filter of its own is given no sequel, since that filter might kill it for the `mmap`. No snapshot holds such a child.
