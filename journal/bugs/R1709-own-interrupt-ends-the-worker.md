# R1709: a SIGINT that a task sent itself could end its worker

**Found by** Python's own tests.

**Cause.** Only `os.kill`, `raise_signal` and `interrupt_main` told it apart from one that comes from outside.

**Fix.** `pthread_kill` and `pidfd_send_signal` do too.

**Test.** `tests/bugs/steps/own_interrupt_ends_the_worker.py`.
