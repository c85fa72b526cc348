# R511: a cut interrupts a native wait that has a timeout

**How it showed.** A thread's `poll` in C returned `EINTR` as its actor replied. Python and most libraries try again. Code that does not takes it for an error.

**Found by** going through the waits that [the stop signal](../cuts.md#traps) cuts short. Images always did this, but seldom.

**Cause.** The kernel never goes on with `poll`, `epoll_wait` or a socket's own timeout after a signal handler, and does not say how long was left.

**Fix.** The net sees each call begin, and makes it in a form for which the kernel writes down what is left: `poll` as `ppoll`, and a sleep with a place for the rest (`crates/interpose/src/x86_64/deadlines.rs`).
Those go on exactly. To begin a `poll` again from the start would have made an event loop's timers up to three times as late.

**Test.** `tests/bugs/reruns/cut_interrupts_a_native_poll.py`.

**Cost.** Two more traps for each such wait, about 4 µs by the cost of one. Not measured.

**Still open.** `epoll_wait` and a socket's own timeout have no such form: `cut_interrupts_a_native_epoll.py`. Nor is `poll` spared where the kernel refuses the net.
