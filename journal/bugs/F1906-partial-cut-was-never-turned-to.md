# F1906: beside something that no snapshot holds, native code made its folders twice

**Found by** the search for the cause of [F991](F991-task-makes-its-folders-again.md).

**How it showed.** A task with a POSIX timer made a folder natively, under a drawn name. After a kill it made a second, and nothing was said.

**Cause.** A cut that leaves something out is kept in reserve, for the case that the replay differs. But no log has such a change, so nothing could find the difference.

**Fix.** Once an unlogged change has followed a draw, such a cut is used at once.

**Test.** `files/partial_output_snapshot_makes_a_folder_too_many.py`.

**Cost.** That work comes back without what was left out, with a warning, even if its draw named only a scratch file.
