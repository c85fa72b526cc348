# F2709: a replay from an image made native writes again, in a later version of the file

**Found by** CI, in `files/second_descriptors_outlive_a_death.py`, where a slow machine gave one actor a routine image.

**Cause.** Native writes to a file that the actor had begun afresh are left to be made again. A replay from the constructor makes them to a placeholder. An image opens the real file, though a later call may have closed it and written another version.

**Fix.** The call that closes such a file has an image with its reply, if the last image had the file open (`checkpoint/image/open_files.py`).

That left a death within that very call, after it had written the new version. So the closing now also sets an attribute of the file. An actor that is restored between two calls, and finds that, has a placeholder take the file's number, as a replay from the constructor has.
A placeholder after every restore would need no attribute. But the writes of finished calls are not synced until the closing, and after a power cut the replay must make them again.

**Tests.** `files/replay_from_an_image_writes_over_a_later_version.py` and `unfinished_call_has_its_later_version_written_over.py`.
