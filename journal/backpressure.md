# A producer that is far ahead is slowed, never stopped

**The problem.** A driver was held back only by the log. Nothing tied it to the workers, so a loop that submitted faster
than they ran would fill its node's memory.

**Why not a hard limit.** Queued tasks may be waiting for something that their producer has yet to do, and a producer
that is a task may hold the only core. Either would deadlock.

**What we do.** After each 4 MiB of submissions, counting 1 KiB for each beyond its inline arguments, a client asks its
node for room. The answer comes at once if the shard's unfinished submissions, were they like these, would come to under
1 GiB: a million small ones. Otherwise it comes when they do, or after a second. A task lends out its core meanwhile.
The client asks, rather than the node telling it, because a declared task need never read its socket.

A driver that submitted 10 ms tasks with 31 kB arguments to two cores reached 34,000 tasks in 3 s, and then went on at
200 a second, with its node steady at 1.1 GB. On a cluster the log and its snapshot hold the arguments too, and
`python -m benchmarks.endurance producer` found 3.1 GB. If nothing finishes at all, the backlog still grows by 4 MiB a second for
each producer. Large arguments are not counted, since they spill to disk.
