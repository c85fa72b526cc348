# F2709: a replay from an image made native writes again, in a later version of the file

**Found by** CI, in `moves/second_descriptors_outlive_a_death.py`, where a slow machine gave one actor a routine image.

**Cause.** Native writes to a file that the actor had begun afresh are left to be made again. A replay from the constructor makes them to a placeholder. An image opens the real file, though a later call may have closed it and written another version.

**Fix.** The call that closes such a file has an image with its reply, if the last image had the file open (`checkpoint/image/open_files.py`).

**Still open,** with no attempt, is a death within that very call, after it has written the new version (`files/unfinished_call_has_its_later_version_written_over.py`). A savepoint ahead of that change should do. A routine image just before the call hides it. An actor with threads has not been tried.

**Test.** `files/replay_from_an_image_writes_over_a_later_version.py`.
