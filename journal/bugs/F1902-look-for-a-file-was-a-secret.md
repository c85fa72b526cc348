# F1902: after a restart, a task that had polled in `unrecorded` repeated its writes

**Found by** the tester of the operator's tools. The release has it too.

**How it showed.** After `upwell down` and `up`, a task made its stores to a map again, and another failed on its own HDF5 file.

**Cause.** Any system call in `unrecorded` but a clock's counted as reading a secret, even the engine's own as it looked in on a long step, or stopped the thread for a cut. So the task's cuts were sealed by a key that only the nodes' memory has, and it fell back on its history.

**Fix.** To ask for a file's status reads no secret, and the engine's calls are not watched.

That also took such a task's cuts out of the reserve, so it no longer looked afresh after a death, as it had in the release. The programs of R313 and R352 showed it. A look now keeps them in reserve, unsealed.

**Test.** `files/restart_repeats_writes_before_unrecorded.py`.

**What is left.** A task that has really read something there still loses its cuts with the last node's memory. That is the price of keeping its secret off the disks, and is part of [R540](R540-no-cut-can-be-had.md).
