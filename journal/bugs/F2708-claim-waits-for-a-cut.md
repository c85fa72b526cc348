# F2708: an actor that opened an HDF5 file and then made a call never replied

**Found by** a tester of other fixes.

**Cause.** The call began cuts. The image with the reply paused those, and then claimed the locked file. That ends the log of native changes, which waited for a cut.

**Fix.** An actor that has cuts ends that log before it pauses them, if it has a locked file open for writing (`checkpoint/image/locked_files.py`).

**Test.** `files/actor_with_hdf5_file_and_a_call_hangs.py`.
