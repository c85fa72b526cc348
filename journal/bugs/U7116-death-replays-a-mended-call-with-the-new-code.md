# U7116: death replays a mended call with the new code

**Found by** a tester of 0.3.0. WRONG state and lines written TWICE, after one ordinary fault. A learner trains in one call, and logs its weight after each step. It raises at step 5, and is mended by `--reload`, which also changes its rate from 1 to 100. Its node dies at step 8, before its next checkpoint. Seen: the replay runs the first five steps with the new rate too. The weight ends at 1000, the log has steps 6 to 8 twice with other weights, and nothing is said. So it is with a GPU. Right: 505, and each step once. The control kills nothing.

**Cause.** A step that began with no edits recorded nothing. One that had made no `remote` did not count as replaying, so it took the latest edits at its first line.

**Fix.** Each step records its count, 0 too. That lies aside in its input log, so a task's result can still be left to lineage. A step that 0.3.0 began has no such entry, and can still go wrong in this way.

**Test.** `tests/bugs/mending/death_replays_a_mended_call_with_the_new_code.py`.
