# U7: a backlog grew until memory ran out

**How it showed.** Eight tasks submitted jobs with 30 kB of arguments, which all waited. The node passed 2 GB, and went on.

**Found by** the audit of `d39d859`.

**Cause.** A producer is slowed at 1 GiB but never stopped, since its backlog may be waiting for it. Each still added 4 MiB a second.

**Fix.** Once the backlog is a quarter of that, the node says so when it is asked for room, and the producer makes blobs of arguments of
over 1 kB. Those spill to disk, and are refused when it is full. It is paced by their size as before. The puts belong to no step, so a
re-run that finds another backlog still matches its history.

**Tests.** `memory/backlog_outgrows_memory.py` and `long_backlog_is_replayed.py`.

**Cost.** There is a new reply. A put and a file for each such submission (not measured).

**The jobs themselves** were still in memory, at 1 to 2 kB each, and each producer could add 4,096 a second for ever. A shard then took one unfinished submission for each 4 KiB of
its machine's memory. Beyond that, a caller that asks for room waits until the backlog is shorter or its own last submission has finished, so work that is not stuck goes on. The driver is told why.
In `memory/stuck_backlog_grows_without_end.py`, which has a node believe in 200 MB, it had 392 MB before and has 167 now.

**That count stopped programs which would have fitted.** A small task takes 440 bytes and a call 900, so a backlog that waited for its own producer waited for ever in a ninth of the memory.
The count now holds only while memory is really short. The node measures itself and its machine every 50 ms. Memory is short if it could not grow by one and a half times what it has, which a
snapshot of its log needs: with 440,000 calls of 900 bytes a node had 1.1 GB, and 2.6 GB at its peak. A node that has no log needs half as much again.
The test is `memory/backlog_fits_and_waits_for_its_producer.py`.

**Cost.** A read of `/proc/self/statm` every 50 ms while the node is busy (not measured). A caller asks for room once in 4 MiB, so each new worker can still add that much.

**Not taken.** A refusal bounds nothing: a task is not told of one, and its history has each. Nor can a producer be let through because nothing in its backlog can go on. That is just as true
of the jobs that first showed this bug, and no node can tell whether the task that they wait for will end by itself, or reads a file that the producer has yet to write.

The first test asked that 67,000 more jobs be accepted in 5 MB, which only jobs on disk could do. It is kept as it was, and failed in seven runs of eight (`memory/long_backlog_takes_memory.py`).
In the eighth the node grew by 3 MB, probably since its allocator had room to spare.
The test of the bound asks that the node grow by no more than that once it has stopped its producers, that it fit its memory, and that every result come.

**What was left.** A backlog that waited for its producer, and took more than about two fifths of the memory, waited for ever, and said so (`memory/backlog_waits_for_its_producer.py`).
That program first had 20,000 calls, and was given 60,000 to fail every time. The first still waited, in 4 runs of 15, and is kept as `memory/short_backlog_waits_for_its_producer.py`.
Jobs on disk would move that limit to the size of the disk. They would need the tables there, and the log, which every copy keeps in memory.

**Jobs now go to disk** with no change to either, by [a swap file under the whole heap](../memory-budget.md). Where the disk has no room either, a producer that has waited for half a minute gets `OutOfDiskError`
(`memory/backlog_fits_nowhere.py`). A task is failed rather than refused, so its history stops growing.

`long_backlog_takes_memory.py` asked for no growth beyond a backlog of 1 GiB on any machine. To swap there, with 100 GB free, would only slow the log. So it now has a machine of 800 MB, adds the same 67,000 jobs, and asks that the node's own pages stay within 5 MB of its budget.
