# F250: a restored task missed the staging folder that it had renamed

**How it showed.** A task made `model.partial`, had a savepoint, had h5py write there, and renamed the folder. After its worker's death it raised `FileNotFoundError`.

**Found by** programs written to test the fixes to files.

**Cause.** A fix of [F95](F95-savepoint-loses-scratch-files.md) gave the savepoint a copy of the folder, so it was no longer passed over. But the move of a folder was not logged as a removal, so the copy was never put back.

**Fix.** It is logged (`_worker/snapshots/scratch.py`). The copy may be partial, so a move that the lost attempt had made, and had not yet logged, is not made again from it (`_worker/inputs/changes.py`).

**Test.** `tests/bugs/files/staging_folder_is_renamed.py`, with a death after the move and one in the act.

**Cost.** One entry in the log for such a move.
