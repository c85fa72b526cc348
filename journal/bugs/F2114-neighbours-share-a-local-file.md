# F2114: two actors that take turns at one local file lose updates when their machine dies

**Found by** the tester of the fix for F1533.

**Cause.** Each has begun the file afresh, so each takes it for its own and makes its own last version again. One mostly died too, which was [F2401](F2401-rewritten-file-begins-from-nothing.md) and is fixed.

**Tried.** Each opening logged its date, and a file that was made again had that and its lost disk in an attribute. Of two replays from one disk, the later version took the path.
That ended the split, but the count was right in only 4 runs of 10. In the others one actor went on from its own version before the other had been replayed. So it was not kept.

**Still open.** An actor would have to wait until all its former neighbours were back, and nothing tells a worker that. Two that are recovered on different machines have no disk in common at all.

**Test.** `moves/neighbours_that_share_a_file_die_when_moved.py`.
