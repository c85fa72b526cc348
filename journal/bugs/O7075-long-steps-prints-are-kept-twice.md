# O7075: long steps prints are kept twice

**Found by** a tester of 0.3.0. TWICE, in silence. One ordinary fault: a worker is killed. A job's task prints 40,000 lines, and is replayed. `upwell logs` then has 80,000. Right: each line once. The limit is in journal/jobs.md only. It counts the prints of the whole job, so other actors' lines use it up too. The control prints 20,000 lines.

**Cause.** The job remembered 32,768 keys, and each repeat that had been forgotten pushed out the next.

**Fix.** The step's own shard knows its older prints by their numbers. [How output is kept exactly](../exact-output.md).

**Test.** `tests/bugs/jobs/long_steps_prints_are_kept_twice.py`.
