# O7075: long steps prints are kept twice

**Found by** a tester of 0.3.0. TWICE, in silence. One ordinary fault: a worker is killed. A job's task prints 40,000 lines, and is replayed. `upwell logs` then has 80,000. Right: each line once. The limit is in journal/jobs.md only. It counts the prints of the whole job, so other actors' lines use it up too. The control prints 20,000 lines.

**Cause, from reading.** The job remembers the keys of its last 32,768 prints (crates/store/src/tables/job_output.rs:18). Each repeat that has been forgotten pushes out the oldest key, so beyond the limit every line is repeated, and not only the excess.

**Fix.** None yet. The tester proposed: keep a count and a running hash for each open step, or keep a step's keys until it ends.

**Test.** `tests/bugs/jobs/long_steps_prints_are_kept_twice.py`.
