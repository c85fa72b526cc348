# U7116: death replays a mended call with the new code

**Found by** a tester of 0.3.0. WRONG state and lines written TWICE, after one ordinary fault. A learner trains in one call, and logs its weight after each step. It raises at step 5, and is mended by `--reload`, which also changes its rate from 1 to 100. Its node dies at step 8, before its next checkpoint. Seen: the replay runs the first five steps with the new rate too. The weight ends at 1000, the log has steps 6 to 8 twice with other weights, and nothing is said. So it is with a GPU. Right: 505, and each step once. The control kills nothing.

**Cause, from reading.** _worker/steps/mending.py:83-85 records nothing for a step that begins with no edits, and counts on `Recorder.is_replaying()`. That is false for an unfinished step that has made no `remote()` (crates/client/src/inputs/mod.rs:99), so its replay takes the latest edits at once. A call that was only under way at the reload, and had not paused, failed alike (seen once). From reading, so does a task.

**Fix.** None yet. The tester proposed: record the count even when it is 0.

**Test.** `tests/bugs/mending/death_replays_a_mended_call_with_the_new_code.py`.
