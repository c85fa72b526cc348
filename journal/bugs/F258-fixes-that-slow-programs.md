# F258: some fixes make programs many times slower, with no failure

**Found by** programs written to test the fixes to files and checkpoints. Each was run before and after, side by side on a crowded machine, so the figures are rough. The causes are from reading the code.

| Program | Before | After | What it waits for |
|---|---|---|---|
| An actor's call scans a Parquet file of 1 kB by Polars | 3 ms | 80 to 90 ms | An image with each reply (F122) |
| The same, with 23 MB | 4 ms | 150 ms | The same |
| An actor's own coroutine takes 3,000 items from a queue, beside a writable map of 30 MB | 0.07 s | 21 s | A search and a save each time that it goes on (F6) |
| The same, with 300 items and 1 MB | 0.015 s | 0.69 s | The same |
| 2,000 round trips by a selector that has 300 sockets | 0.16 s | 2.3 to 3.1 s | Each wait is noted for each socket (F12) |
| A call sets one byte of the actor's own 30 MB of shared memory | 6 ms | 95 ms | A copy with each reply (K140) |
| The same, in a map on the machine's own disk | 13 ms | 100 ms | The same (F124) |
| A call of an actor with 16 MB of state, during which a signal's handler runs | 10 ms | 85 ms | An image with each reply (R130) |
| A task with a timer of 10 ms makes 200 calls | 1.8 s | 16 to 21 s | A savepoint ahead of each (R130) |

Polars's `read_parquet` of 23 MB took 440 ms, since the whole file was recorded too. [That is no longer done](F251-replay-wrote-back-a-stale-table.md). Nor is [the undo log](K12-library-keeps-a-locked-file.md) kept, with which a task took 0.9 s and not 0.05 to set 245 scattered cells by h5py.

**Still open** (`coroutine_is_slow_beside_a_map.py`, for the worst of them). Each of those fixes keeps a failure from losing data or changing an answer, so all were kept. [An empty handler](R312-empty-handler-cost-an-image.md) now costs nothing. Nothing else has been tried to make them cheaper.
