# R600: an async actor hung as it forked in its replay

**How it showed.** It had a pool of processes, and its worker was killed. Its replay never ended.

**Found by** programs written to test recent changes.

**Cause.** [The net](../the-net.md) waits for a step's order to be saved ahead of a change to the outside, and a fork is one. That wait allocates, and glibc has locked the heap by the time of its system call.

**Fix.** For `fork` it waits in a handler of `pthread_atfork`, before those locks are taken.

**Test.** `tests/bugs/processes/async_actor_forks_in_its_replay.py`.
