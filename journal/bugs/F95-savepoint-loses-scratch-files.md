# F95: a savepoint for noise cut a step off from its scratch files

**How it showed.** A task wrote a scratch file by h5py, made a call, and read the file. After its worker's death it returned `[2, 1, 2]` for `[0, 1, 2]`, in silence.
With the file in a `TemporaryDirectory` it raised `FileNotFoundError`. So did an actor's method, and DuckDB. All were right until [native updates](F13-native-readers.md) were noticed.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A replay from the beginning makes such a file again. The savepoint came between the write and the read, so the restored step found the file as it was at the death.
And HDF5 opens even a new file as if to update it, so each `File(path, "w")` was noise.

**Fix.** `noise/writes.rs` and `snapshots/scratch.py`.

- To update a file is no noise if the step has begun it afresh since its last image, or does so at once.
- No savepoint is taken for noise while the step has such a file, or a temporary file or folder. It is then replayed as it was before noise was noticed.
- A savepoint has a copy of the step's other files and folders, up to 8 MB in all. The step logs that it removes or moves one, from any thread. A restore then puts the copy back, and the replay takes it away again.
- If native code has written a file that has no copy, another savepoint goes ahead of its removal.
- The log does not say what native code or a command has removed. So a savepoint for noise from a step's first ten seconds puts back whatever native code had written and has gone, as a replay from the beginning would. It is passed over if it has no copy.
  To put back Python's files too brought back a message that another had taken.
- A task's savepoint follows at once if native code or a command removes a file that native code had written by the last one (`native_code_removes_a_large_scratch_file.py`).
  Until then each native `close` has it look for those files, which was not measured.

An earlier fix passed over every such savepoint. That takes the history behind it, which is kept only up to 8 MB. And the replay made the file again but left out its logged removal, so the file stayed, and h5py raised in the next round.

**Tests.** `savepoint_loses_scratch_files.py`, `restore_brings_back_a_message.py` and `heavy_task_loses_scratch_file.py`, in `tests/bugs`.

**Cost.** The noise of a step with temporary files is not made up for. A call that writes a new HDF5 file no longer takes 100 ms for a savepoint. A savepoint is up to 8 MB larger, and to remove a larger native file takes one more. Each native `close` looks for every file that native code wrote before the savepoint: with 100 of those, 20,000 took 1.5 s, and not 0.09.

**Still open.** Native code misses a file that native code, a command or an actor's own thread has removed, if the step is older than ten seconds, or if the file has no copy and the history has gone.
In a task, that takes a death before the savepoint that follows the removal (`scratch_file_is_removed_as_its_task_dies.py`), or that it can have none just then.
To put back whatever has gone at any age is no cure: a file that another task had taken away would come back, and be added to. In the first ten seconds that does happen to one that native code wrote, as it does with no savepoint ([F13](F13-native-readers.md)).
That savepoint has not been tried in an actor's call. A `TemporaryDirectory` avoids all this.

**The later fix.** What native code found is [on the tape](../native-files.md), so a replay does not miss the file. The copies in savepoints stay, for a step that is unlogged and a node with no net.
