# S2461: small values are refused if their own node's disk is small

**Found by** a tester, as a lead, and reproduced later. Large values of 480 MB in all were kept by the other nodes.

**Cause.** A value of up to 32 kB is a record in the log, and a shard's primary is on its own node.

**Still open.** No fix has been tried.

Its program once passed by chance. That had a disk of 60 MB, and so showed [S2804](S2804-tiny-disk-takes-its-shard-back.md). It now has one of 160 MB.
A disk that is full of its node's own copies keeps them, since they would fill the next as well. To hand them to far larger disks would leave that node with no shard, and so with no work.

**Test.** `storage/put_needs_room_on_its_own_node.py`.
