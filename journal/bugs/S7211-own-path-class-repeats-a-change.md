# S7211: a change was made again if its path was of the script's own class

**Found by** trying row 20 of [the one door](../one-door.md). WRONG, silently: after one crash `shutil.copy` ran again over later writes, and a finished command ran twice.

**Cause.** An outcome is logged as a pickle, and these hold the path that they were given. A script's class is in no module of the worker, so the pickle failed, and the change was left as merely begun. An error of such a class came back as a plain `OSError`.

**Fix.** Such a class of paths or errors is logged by its ID or its name, and found among those that the replay has defined (`_worker/replay/local_classes.py`). To log it by value would have reset its attributes at each replay.

**Left.** A path that holds what no pickle can, such as a lock.

**Test.** `tests/bugs/files/own_path_class_repeats_a_change.py`.
