# M7305: a node whose disk its program had filled once stayed out for good

**Found by** a tester. A disk had 340 MB of 600 in other files, and a program filled the rest for a moment. The node gave up its copies and its work, and never came back.

**Cause.** [It waits for room](S11-nearly-full-disk.md) for all that it gave up, and a margin. It can never have that if its own bytes were what filled the disk, and it cannot see that they have been dropped.

**Fix.** After 30 s, and a second for each 100 MB that it wants, it comes back if it has a reserve's worth of room for data.

**Cost.** If its copies fill it again it leaves again, and restarts each time. Not to relieve such a node at all would fail its shards' work while other disks have room.

**Test.** `tests/bugs/storage/node_stays_disk_full_for_good.py`.
