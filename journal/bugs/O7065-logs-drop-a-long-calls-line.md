# O7065: logs drop a long calls line

**Found by** a tester of 0.3.0. A long call of a job's async or threaded actor prints the same line again, after 4,096 other calls have printed. It is dropped. Takes: no fault. Seen: a call prints "checkpoint saved" three times, with 4,200 brief calls that print between them. `upwell logs` has it once. Right: three times, as with 4,000 calls between (the control).

**Cause.** A worker kept the counts of its last 4,096 steps, whether or not they were running.

**Fix.** The count lives as long as the step's order does.

**Test.** `tests/bugs/jobs/logs_drop_a_long_calls_line.py`.
