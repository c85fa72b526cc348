# F7410: open inputs fill the nodes disks

**Found by** a tester. A cost that nothing records, with no fault. An actor opens six shards of 20 MB in its constructor, and reads four bytes. Each shard is now copied whole into the log as the constructor ends, which takes seconds, and about nine times their size on the nodes' disks. Before d63739e2 it took nothing. The control closes them in the constructor.

**Cause.** 

**Fix.** It came with the fix of F7042. One call's end records at most 4 MB in all.

**Test.** `tests/bugs/files/open_inputs_fill_the_nodes_disks.py`.
