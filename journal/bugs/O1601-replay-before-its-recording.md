# O1601: `upwell replay` denied a recording that was still being written

**Found by** reading the code behind a test that failed now and then ([K1602](K1602-joined-thread-refuses-a-restore.md)).

**Cause.** A failure is told to its caller while a thread writes its recording. The command looked for only two seconds, and a slow disk takes longer.

**Fix.** A node answers that it has no such recording only after the writes that were under way (`runtime/src/debugging/mod.rs`).

**Test.** `tests/bugs/debugging/replay_comes_before_its_recording.py`.
