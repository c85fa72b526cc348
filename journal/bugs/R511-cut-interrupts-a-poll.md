# R511: a cut interrupts a native wait that has a timeout

**How it showed.** A thread's `poll` in C returned `EINTR` as its actor replied. Python and most libraries try again. Code that does not takes it for an error.

**Found by** going through the waits that [the stop signal](../cuts.md#traps) cuts short. Images always did this, but seldom.

**Cause.** The kernel never goes on with `poll`, `epoll_wait` or a socket's own timeout after a signal handler, and does not say how long was left.

**Fix.** The net sees each call begin, and makes it in a form for which the kernel writes down what is left: `poll` as `ppoll`, and a sleep with a place for the rest (`crates/interpose/src/x86_64/deadlines.rs`).
Those go on exactly. To begin a `poll` again from the start would have made an event loop's timers up to three times as late.

`epoll_wait`, a socket's own timeout and `sigtimedwait` have no such form. For those the net notes when the call began, in spare bits of the word that it gives the call's stub. The stop's handler then has the
call made again for the time that is left (`x86_64/interruptions.rs`). A socket's timeout cannot be shortened for one call, so a `ppoll` waits in its place, and the call follows if the socket is ready.
The handler decides, and not the stub, since only it knows whether one of the program's own signals is due.

**Tests.** `output_snapshot_interrupts_a_native_poll.py` and `output_snapshot_interrupts_a_native_epoll.py`, in `tests/bugs`.

**Cost.** Two more traps for each `poll` or sleep, about 4 µs by the cost of one, and a `clock_gettime` for each read or write. Not measured.

**Still open** where the kernel has no dispatch, since nothing then knows when a wait began. [A tracer](../the-net.md#where-the-kernel-has-no-dispatch) cured that, but hung now and then.
