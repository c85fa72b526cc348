# M7106: sixty fifth kill fails a long task

**Found by** a tester of 0.3.0. ERROR in place of a result, after 65 kills of one task's worker, however far apart. A long task with `checkpoint="every_output"` sends native draws to an actor. Its worker is killed again and again, and gets further each time. Only failures in a row end in an error. But the 65th kill throws its output snapshots away, so it is replayed, draws other numbers, and raises `NondeterminismError`. With 60 kills (the control) it is right.

**Cause, from reading.** `store/tables/crashes.rs:76` discards the chain once `work_item.crashes` is 64. That count is reset when a step ends, which a long task's one step never does. The error advises `checkpoint="every_output"`, which the task has. `execution/captures.rs:191` reads the same count, so after 17 such kills one more during a restore does it too (3 runs of 3 of a variant; after 3, 10 or 11 it was right).

**Fix.** None yet. The tester proposed: reset the count whenever the step gets further than it had.

**Test.** `tests/bugs/steps/sixty_fifth_kill_fails_a_long_task.py`.
