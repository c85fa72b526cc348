# K254: an undo took back rows that others had been told of, and a file's mode

**How it showed.** A task kept DuckDB open, inserted rows with random IDs, and gave each ID to an actor. After its worker's death the rows had other IDs. Another task made an HDF5 file private, and it ended as readable by all.

**Found by** a tester of the fixes to checkpoints.

**Cause.** [The undo log](K12-library-keeps-a-locked-file.md) outlasted a call if the file was still open. And an undo removes a new file, while a recorded `chmod` is not made again.

**Fix.** A step gives up its logs at any call or item after a write (`crates/python/src/claims/undo.rs`), and at any change by a path but for a new folder (`_worker/inputs/changes.py`).

**Test.** `undo_takes_back_what_others_were_told.py`.

**Cost.** Such a step's writes are made twice after a death, as they were before there was an undo log ([F13](F13-native-readers.md)).
