# U7: a backlog grew until memory ran out

**How it showed.** Eight tasks submitted jobs with 30 kB of arguments, which all waited. The node passed 2 GB, and went on.

**Cause.** A producer is slowed at 1 GiB but never stopped, since its backlog may be waiting for it. Each still added 4 MiB a second.

**Fix.** Once the backlog is a quarter of that, the node says so when it is asked for room, and the producer makes blobs of arguments of
over 1 kB. Those spill to disk, and are refused when it is full. It is paced by their size as before. The puts belong to no step, so a
re-run that finds another backlog still matches its history.

**Tests.** `durability/backlog_outgrows_memory.py` and `long_backlog_is_replayed.py`.

**Cost.** There is a new reply. A put and a file for each such submission (not measured).

**The jobs themselves** were still in memory, at 1 to 2 kB each, and each producer could add 4,096 a second for ever. A shard now takes one unfinished submission for each 4 KiB of
its machine's memory. Beyond that, a caller that asks for room waits until the backlog is shorter or its own last submission has finished, so work that is not stuck goes on. The driver is told why.
In `durability/stuck_backlog_grows_without_end.py`, which has a node believe in 200 MB, it had 392 MB before and has 167 now.

**Cost.** A backlog that waits for what its producer has yet to submit must now fit that bound, which is two million jobs on a machine of 8 GB. Otherwise the program waits, and says so. Small
jobs could have been some three times as many before the node was killed for lack of memory.

**Not taken.** Jobs on disk would need the tables there, and the log, which every copy keeps in memory. A refusal bounds nothing: a task is not told of one, and its history has each.
The old test asked that a backlog take no memory at all from 1 GiB on, and was replaced by one that asks for a bound, and for every result.

**Still open.** A correct program can thus wait for ever (`durability/backlog_waits_for_its_producer.py`). Some bound must, unless jobs go to disk, which was not tried. This one comes early for the smallest jobs:
we measured 440 bytes for a task and 900 for a call, against the 4 KiB that each is allowed. A bound on the memory in use would come later, and was not tried either.
