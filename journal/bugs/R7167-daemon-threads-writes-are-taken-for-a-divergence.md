# R7167: daemon threads writes are taken for a divergence

**Found by** a tester of 0.3.0. ERROR in place of a result. It takes one ordinary fault: a node dies, at a moment that about one such task in twelve is open to.

**Cause.** A task's writes are compared with the first run's only once it has raced. A daemon thread counted only after it had failed its trial as a waiter and had been seen to run, which depends on timing. So a replay began to compare at another write than the first run had, and took one write's checksum for another's.

**Fix.** A task counts as one that may race from the moment at which it starts a daemon thread, so every run compares the same writes. That alone left one task in 48 failing: its first write had no snapshot in reserve, and a thread that came first in the replay changed the file's checksum. So a change to a file beside a daemon thread also counts as a race. A waiter whose task changes no file costs what it did.

**Test.** `tests/bugs/concurrency/daemon_threads_writes_are_taken_for_a_divergence.py`.
