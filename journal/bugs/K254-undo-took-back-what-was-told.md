# K254: an undo took back rows that others had been told of, and a file's mode

**How it showed.** A task kept DuckDB open, inserted rows with random IDs, and gave each ID to an actor. After its worker's death the rows had other IDs. Another task made an HDF5 file private, and it ended as readable by all.

**Found by** programs written to test the fixes to checkpoints.

**Cause.** [The undo log](K12-library-keeps-a-locked-file.md) outlasted a call if the file was still open. And an undo removes a new file, while a recorded `chmod` is not made again.

**Fix.** The undo log was taken out, as for [K253](K253-undo-erased-rows.md).

**Test.** `undo_takes_back_what_others_were_told.py`.
