# R7507: a blocked daemon thread delayed every write

**Found by** a review of [R7167](R7167-daemon-threads-writes-are-taken-for-a-divergence.md)'s fix, which caused it. No release has it.

**Cause.** A change to the outside waits up to 2 s for the verdict of each thread that is on trial as a waiter. A thread that blocks with no call that a profiler sees, as in `for line in pipe`, never gives one. So each write waited again.

**Fix.** A task that is known to race waits for no verdict. Only its first change can wait.

**Test.** `tests/bugs/concurrency/blocked_daemon_thread_delays_every_write.py`.
