# R7167: daemon threads writes are taken for a divergence

**Found by** a tester of 0.3.0. ERROR in place of a result. It takes one ordinary fault: a node dies, at a moment that about one such task in twelve is open to.

**Cause.** A task's writes are compared with the first run's only once it has raced. A daemon thread counted only after it had failed its trial as a waiter and had been seen to run, which depends on timing. So a replay began to compare at another write than the first run had, and took one write's checksum for another's.

**Fix.** A change to the outside first waits for the verdict of each thread that is on trial and has work. Any that has failed, or is idle, makes that change a race. So every run compares the same writes, and the first has a snapshot in reserve.

**Wrong guesses.** To count a task as racing from the start of its daemon thread left one task in 48 failing: its first write had no snapshot in reserve.
To count every change beside such a thread as a race cured that, and gave every rollout of the main job output snapshots, since its waiters append to its trace. Two tests of the short suite showed that.

**Test.** `tests/bugs/concurrency/daemon_threads_writes_are_taken_for_a_divergence.py`.
