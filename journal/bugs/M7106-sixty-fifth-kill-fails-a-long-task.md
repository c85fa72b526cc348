# M7106: sixty fifth kill fails a long task

**Found by** a tester of 0.3.0. ERROR in place of a result, after 65 kills of one task's worker, however far apart. A long task with `checkpoint="every_output"` sends native draws to an actor. Its worker is killed again and again, and gets further each time. Only failures in a row end in an error. But the 65th kill throws its output snapshots away, so it is replayed, draws other numbers, and raises `NondeterminismError`. With 60 kills (the control) it is right.

**Cause.** A work item's count of deaths was reset only as a step finished.

**Fix.** A death after more outputs than any attempt had made begins the count again. Deaths at rest count up to eight, which is enough for a pause or a move, and too few to blame the snapshots. Logs of format 38 keep the old rule.

**Test.** `tests/bugs/steps/sixty_fifth_kill_fails_a_long_task.py`.
