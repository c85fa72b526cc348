# F4650 and F4651: a map had draws that its task did not return

**Found by** the promise check: after a blackout, a task's map had its last step twice, with two draws. `5b4d25da` has both faults.

**Cause.** A node's sockets close a moment before its workers are ended. A store that was waiting for a cut then found that wait over, took it for a refusal, and went ahead: the node's write lease had not yet run out.
No save had the draw, so the recovery drew again, and stored beside it. A send and the release of a lock took the end of that wait for leave too.

**Fix.** A worker that finds its node gone there ends at once (`end_if_orphaned` in `files/cutting.rs`), as it does at every other gate. A store cannot be failed, as a system call is.

**F4651** showed in the first try at a program for that. A task that has read anything under `unrecorded` is replayed before its cut is tried, and a replay leaves out the stores of the past. So nothing showed that it had drawn otherwise.
A store that may rest on a draw, a race or an unlogged read now forbids the replay, as a new file's name does.

**Tests.** `files/orphan_stores_with_no_cut.py` and `files/replay_draws_what_its_map_lacks.py`. Each was wrong in every run before, here and at `5b4d25da`.
