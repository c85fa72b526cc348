# K253: an undo erased rows whose source had gone

**How it showed.** A task committed each CSV file of an inbox to DuckDB, and then removed it. Its node died after four of eight. The table then had no rows, and those four files were gone. With h5py nothing was said.

**Found by** a tester of the fixes to checkpoints.

**Cause.** [The undo log](K12-library-keeps-a-locked-file.md) took for granted that a replay can make the writes again. But what native code reads is not recorded.

**Fix.** A step gives up its logs at the first write after native code, in any thread, has opened another file to read it, or after any code has mapped one (`crates/python/src/claims/undo.rs`).
The system's folders and a package's own files do not count as opened. It also does ahead of any command, and any change that Python makes by a path, but for a new folder.

**Test.** `undo_erases_rows_whose_source_has_gone.py`.

**Cost.** Such a step's writes are made twice after a death, as they were before there was an undo log ([F13](F13-native-readers.md)). Each native opening for reading, and each map of a file, takes one more system call. Not measured.

**Still open.** A source is not noticed if native code opened it for writing too, or in an earlier call, or off x86-64 with glibc. If another process then takes it away before the next attempt, the rows are lost
(`undo_erases_rows_from_a_writable_source.py`). A file of up to 64 MB has been copied to the temporary folder first.
And what the step has told others by a file or a request is not told again, though its replay may write other values. Nothing has been tried for either.
