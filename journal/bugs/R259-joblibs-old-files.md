# R259: a replay was given the names of joblib's first files, which had gone

**How it showed.** joblib's processes each made a temporary HDF5 file and returned its name. The task read and removed them. After its worker's death it raised `FileNotFoundError`, and new files were left behind.

**Found by** programs written to test the fixes to checkpoints.

**Cause.** Since [R131](R131-joblibs-processes.md) a replay does the work again, and is then given the first results.

**Fix.** It keeps the new results if they name a file that the first do not, and the first name one that has gone (`_worker/inputs/parallel.py`). It is then as it was before R131: the rest of that list may differ too.

**Test.** `tests/bugs/libraries/replay_is_given_joblibs_old_files.py`.

**Cost.** A replay pickles both lists, and looks up each text in which they differ. Not measured.
