# F19: a file that was open in a checkpoint came back after it had been removed or renamed

**How it showed.** `scratch_folder_loop` in `make ordinary` failed once, silently: after a node's death its folder had one file too many.

**Found by** a run of `make ordinary`.

**Cause.** A restore makes an output that is missing, since that may have been on a lost disk. But the job may itself have removed or renamed it since. That change is in the log, so the replay did not make it again.

**Fix.** A restore notes the files and folders that it had to make. When the replay comes to a logged removal or move of one, it takes that away (`disks.take_away`).

**Test.** `test_a_file_that_was_open_in_a_savepoint_does_not_come_back_once_it_is_gone` in `tests/recovery/test_snapshots.py`. Its like for a pickle is in `test_corners.py`.

**Cost.** An image's header lists the paths of its outputs.

## A replay that was itself killed

One that was killed between making such a file, or a scratch file, and removing it left it for good: the next could not tell it from a later file of that name
(`tests/bugs/files/interrupted_replay_leaves_scratch_file.py`). A replay now puts an empty flag beside a scratch file for as long as it has that, and the next one clears what it finds flagged.
A restore gives what it puts back an extended attribute, where the file system has those.

The log was not used for this. It takes nothing more for a call that has finished, and a restore has no step.
