# R2300: a replay with threads silently made other files than its first run

**Found by** a random sample of the whole matrix, first as `generator-warn-race-file-after`.

**How it showed.** A task named files by what a race had decided, and its node was killed. It left the files of two runs, or returned other keys than its log or its database had. Nothing was said.
It took a last cut that was in reserve: a death during a change or just after one, or any open connection.

**Cause.** The replay that is tried first turns to the reserve if it differs. But its *changes* were compared only after a native draw. Threads brought cuts, and no comparison.
The same went for a task that had inherited a variable from its worker.

**The rule:** what calls for cuts also has a replay's changes compared.

**Fix.** `outside.has_raced` holds from the first race to the end of the task or the actor. A change or a request that the log lacks then turns to the reserve if logged ones lie ahead, and what is written is compared by a checksum.
Those entries lie aside, so that an older log replays as before. A task that has inherited anything logs that fact, since its replay runs on a clean worker.

The test found a second fault. A replay that only made its connection again sent a base of its own, which replaced the reserve before anything had been compared. A save that is no new change now asks for no cut while changes lie ahead.

**Rejected.** To treat a race as a draw. Every save would then turn to the reserve, also that of an exact replay which starts its pool again, and the reserve may lack those children.

**Tests.** `test_so_it_does_if_its_snapshots_are_partial` in `tests/interception/test_matrix.py`, and `tests/interception/test_partial.py`.

**Cost.** Work with threads computes a CRC of what it writes, logs one for each append, and waits for two cuts as it creates a file. Not measured.

**What is left** is listed under [R540](R540-no-cut-can-be-had.md). A library's native threads do not count, since when they are noticed depends on timing, and nearly every replay with PyTorch would then lose its connections.
