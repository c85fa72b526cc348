# S1609: after every node was killed, a majority waits for the last voter

**Found by** the promise check.

**How it showed.** Five nodes were killed while their machines stayed up. Four came back with their own disks, and answered nothing until `upwell forget`.

**Cause.** Since [S24](S24-moved-folders-come-back.md), a majority counts only if one of its voters was never stopped (`coordinator/src/quorum.rs`).

**Still open.** No fix has been tried. A majority may go on if each folder is provably the one that its node last wrote. The machine's boot and the folder's identity could be that proof.

**Test.** `tests/bugs/record/four_of_five_wait_for_a_voter.py`.
