# O7065: logs drop a long calls line

**Found by** a tester of 0.3.0. A long call of a job's async or threaded actor prints the same line again, after 4,096 other calls have printed. It is dropped. Takes: no fault. Seen: a call prints "checkpoint saved" three times, with 4,200 brief calls that print between them. `upwell logs` has it once. Right: three times, as with 4,000 calls between (the control).

**Cause, from reading.** A print's key is a hash of its step, its number in that step and its text. A worker keeps the numbers of its last 4,096 steps (_worker/run/output.py:86), even if an older one is still running. That one's count then starts again at 1, and the job's shard takes the line for a replay's. With other text, the count is wrong too, so a replay may keep a line twice (not tried).

**Fix.** None yet. The tester proposed: keep the count with the step, and drop it when the step ends.

**Test.** `tests/bugs/jobs/logs_drop_a_long_calls_line.py`.
