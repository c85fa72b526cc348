# O7076: tasks threads count twice

**Found by** a tester of 0.3.0. A job's task prints and counts from a thread pool, and its node dies. The lines and the counts so far come twice. Takes: one ordinary fault. Seen: 40 episodes in two threads, and a kill after about 20. The counter ends near 60, and `upwell logs` has as many lines. Right: 40 of each, as when the task does the same in its own thread.

**Cause.** A pool's thread had no step, so its prints and updates were never compared.

**Fix.** They count as their task's, by text and by series. The test for the kind then found that an actor's threads repeated their last turn, and that a call which went on from a pickle repeated what followed that. [How output is kept exactly](../exact-output.md).

**Test.** `tests/bugs/jobs/tasks_threads_count_twice.py`. `tests/test_job_output.py` has the other sorts of code.
