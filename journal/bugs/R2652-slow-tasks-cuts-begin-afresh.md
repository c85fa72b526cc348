# R2652: on a slow machine each task's cuts began afresh, and an actor was falsely said to lag

**Found by** the search for why `test_overlapping_calls_add_to_a_map_once_and_see_what_others_wrote` ran out of time in CI.

**How it showed.** Each task's first cut took 110 ms of its processor, where the others took 20. And the driver was warned that an actor would take 88 s to come back, though it had a cut with every reply.

**Cause.** A task that had run long enough to be considered for an image ended the cutter, though it had taken none. So the next task could not [go on from its cuts](../no-output-without-a-cut.md#a-chain-that-goes-on-from-task-to-task), and was slow enough to do the same.
The warning looked only at checkpoints.

**Fix.** Images end the cutter only if they have used it. An actor that would go on from a cut brings no such warning.

**Test.** `test_a_slow_tasks_cuts_are_gone_on_from`. That test of maps fails on the warning, if it is slow enough.

**Not the cause.** That test was as slow at `5b4d25da`. [It assumed a speed](../changed-tests.md#two-tests-that-assumed-a-rate-of-snapshots).
