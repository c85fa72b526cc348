# U7: a backlog grew until memory ran out

**How it showed.** Eight tasks submitted jobs with 30 kB of arguments, which all waited. The node passed 2 GB, and went on.

**Cause.** A producer is slowed at 1 GiB but never stopped, since its backlog may be waiting for it. Each still added 4 MiB a second.

**Fix.** Once the backlog is a quarter of that, the node says so when it is asked for room, and the producer makes blobs of arguments of
over 1 kB. Those spill to disk, and are refused when it is full. It is paced by their size as before. The puts belong to no step, so a
re-run that finds another backlog still matches its history.

**Tests.** `durability/backlog_outgrows_memory.py` and `long_backlog_is_replayed.py`.

**Cost.** There is a new reply. A put and a file for each such submission (not measured).

**Still open.** The jobs themselves are still in memory, at up to about 1 kB each. If none finishes, each producer adds at most 4,096 a second
(`durability/stuck_backlog_grows_without_end.py`). To stop or refuse a producer would break a program whose backlog waits for it, so the jobs would have to go to disk. That was not tried.
