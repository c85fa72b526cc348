# K253: an undo erased rows whose source had gone

**How it showed.** A task committed each CSV file of an inbox to DuckDB, and then removed it. Its node died after four of eight. The table then had no rows, and those four files were gone. With h5py nothing was said.

**Found by** programs written to test the fixes to checkpoints.

**Cause.** [The undo log](K12-library-keeps-a-locked-file.md) took for granted that a replay can make the writes again. But what native code reads is not recorded.

**Tried.** A step gave up its logs once native code had opened another file to read it, and at any command or removal. Rows were still lost if the source had been opened for writing too, and another process took it away.

**Fix.** The undo log was taken out. Such writes are made twice again ([K12](K12-library-keeps-a-locked-file.md), [F13](F13-native-readers.md)).

**Tests.** `undo_erases_rows_whose_source_has_gone.py` and `undo_erases_rows_from_a_writable_source.py`.
