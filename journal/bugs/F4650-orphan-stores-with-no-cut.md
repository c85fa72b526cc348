# F4650: a worker stored to a map after its node had died

**Found by** the promise check: after a blackout, a task's map had its last step twice, with two draws. `5b4d25da` has it too.

**Cause.** A node's sockets close a moment before its workers are ended. A store that was waiting for a cut then found that wait over, took it for a refusal, and went ahead: the node's write lease had not yet run out.
No save had the draw, so the recovery drew again, and stored beside it. A send and the release of a lock took the end of that wait for leave too.

**Fix.** A worker that finds its node gone there ends at once (`end_if_orphaned` in `files/output_snapshots.rs`), as it does at every other gate. A store cannot be failed, as a system call is.

**Test.** `maps/orphan_stores_with_no_output_snapshot.py`. It was wrong in both runs before the fix, and in both at `5b4d25da`.
