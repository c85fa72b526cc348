# S13: dropping small values freed no room

**How it showed.** A program filled the disks with 20 kB values and dropped them all. Twenty seconds later a put still raised.

**Found by** the audit of `d39d859`.

**Cause.** A snapshot was made when the log grew, or when the number of entries had halved. Bytes did not count.

**Fix.** A shard whose tables have changed makes a snapshot as soon as a request has to wait for room, and every five seconds while
room is short. It is used if it frees an eighth. On a disk that is nearly full, idle copies also leave old files sooner.

**Tests.** `storage/dropped_small_values_free_no_room.py`.

**Cost.** While a disk is nearly full, one thread replays each changing shard's log every five seconds (not measured).
