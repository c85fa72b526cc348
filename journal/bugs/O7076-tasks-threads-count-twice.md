# O7076: tasks threads count twice

**Found by** a tester of 0.3.0. A job's task prints and counts from a thread pool, and its node dies. The lines and the counts so far come twice. Takes: one ordinary fault. Seen: 40 episodes in two threads, and a kill after about 20. The counter ends near 60, and `upwell logs` has as many lines. Right: 40 of each, as when the task does the same in its own thread.

**Cause, from reading.** A pool's thread has no `thread.run`. So its print has the key 0, which is never compared (_worker/run/output.py:83), and its update has no step (util/metrics.py:166). Those count on an output snapshot, but a task takes none for a print or an update.

**Fix.** None yet. The tester proposed: give a task's threads their task's step for both, with a count for each text or series, since their order may differ.

**Test.** `tests/bugs/jobs/tasks_threads_count_twice.py`.
