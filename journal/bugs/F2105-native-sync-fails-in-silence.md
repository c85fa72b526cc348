# F2105: a sync that failed after a native change was ignored

**Found by** [the sweeps](../sweeps.md).

**Cause.** The engine synced by the library's own descriptor and dropped the error, which Linux reports only once.

**Fix.** The write, closing, creation, move or removal fails with that error.

**Test.** `storage/each_sync_fails.py`.

A checkpoint whose sync failed was given up, and the next one left those files out. It now syncs them again, and the driver is warned.

The same now goes for a file that an image finds open, which the sweep of `run_a_script` showed once.

That failed for a task's savepoint, whose files are synced by a thread that runs no task. They went back on another list than the task's. `make sweeps` found it.
The second sync is by the thread that takes cuts, which the tracer now follows from the failure until that. `publish_a_folder` with snapshots was wrong in 7 trials of 14 before the fix, and in none after.
