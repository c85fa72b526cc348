# R7501: cancelling a queued call cut the running one's native wait short

**Found by** a tester. With no fault, a call's `poll` or `usleep` returned `EINTR` at once when another call, queued behind it, was cancelled.

**Cause.** The node wakes a worker's IO thread by `SIGURG`. It sent that to the process, the kernel prefers the main thread, and those waits are never restarted.

**Fix.** The node sends it by the ID of the IO thread, which it finds by name and remembers. `tgkill` would lose a signal whose thread was just ending for an image, so it is `kill`, which only prefers that thread.
To block the signal in every other thread was not tried: children would inherit that, and Go preempts by it.

**Cost.** One read of `/proc` for each cancellation.

**Test.** `tests/bugs/concurrency/cancel_cuts_another_calls_native_wait_short.py`.
