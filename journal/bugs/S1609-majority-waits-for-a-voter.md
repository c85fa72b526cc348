# S1609: after every node was killed, a majority waits for the last voter

**Found by** the promise check.

**How it showed.** Five nodes were killed while their machines stayed up. Four came back with their own disks, and answered nothing until `upwell forget`.

**Cause.** Since [S24](S24-moved-folders-come-back.md), a majority counts only if one of its voters was never stopped (`coordinator/src/quorum.rs`).

**A fix that was taken out.** A majority also counted if each was sure by its watermarks, and its folder was *sealed*.
The seal was a file whose time of change equals its time of birth, and whose time of access is zero. A copy has another birth, and whoever made it has read the original. A node seals its folder again only while it is a member.

The folder's identity alone would have passed S24's program, but only since that puts a copy back in the original's place. With the originals left untouched it would have lost the account. `originals_of_moved_folders_come_back.py` does that, and the time of access is what makes it right.

**What it gives up.** [The proof](../old-disks.md) that no rule is both safe and live still holds, for copies that leave no trace. That is [S2200](S2200-copies-that-leave-no-trace.md).

**Still open,** by choice. A wait costs time and an operator ends it, while going on can lose what was saved. So the cluster waits for every voter, against B9.

**Test.** `tests/bugs/membership/four_of_five_wait_for_a_voter.py`.
