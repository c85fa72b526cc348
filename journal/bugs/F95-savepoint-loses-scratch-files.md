# F95: a savepoint for noise cut a step off from its scratch files

**How it showed.** A task wrote a scratch file by h5py, made a call, and read the file. After its worker's death it returned `[2, 1, 2]` for `[0, 1, 2]`, in silence.
With the file in a `TemporaryDirectory` it raised `FileNotFoundError`. So did an actor's method, and DuckDB. All were right until [native updates](F13-native-readers.md) were noticed.

**Cause.** A replay from the beginning makes such a file again. The savepoint came between the write and the read, so the restored step found the file as it was at the death.
And HDF5 opens even a new file as if to update it, so each `File(path, "w")` was noise.

**Fix.** `noise/writes.rs` and `snapshots/scratch.py`.

- To update a file is no noise if the step has begun it afresh since its last image, or does so at once.
- No savepoint is taken for noise while the step has such a file, or a temporary file or folder. It is then replayed as it was before noise was noticed.
- One that is taken in a step's first ten seconds is passed over if any other file that the step had made has gone.

**Test.** `tests/bugs/files/savepoint_loses_scratch_files.py`.

**Cost.** Such a step's noise is not made up for. A call that writes a new HDF5 file no longer takes 100 ms for a savepoint.

**Still open.** To pass a savepoint over takes the history behind it, which is kept up to 8 MB, and not beyond an actor's last unrepeatable reply. Without that, native code misses a file that was
neither temporary nor begun afresh, and has been removed (`heavy_task_loses_scratch_file.py`). Until its removal such a file looks just like one that is added to, which needs the savepoint.
To keep a copy of it with the savepoint has not been tried. A `TemporaryDirectory` avoids it.
