# K7705: pickle parts the users of a temporary file

**Found by** a tester. LOST data, in silence. One ordinary fault: a node dies. A pickled actor has one file with no name (`TemporaryFile`, or removed once open), and two ways to it: a writer and a reader, a file and its map, or two maps. The pickle copies the contents for each, so after a restore they are separate, and what is written by one is never seen by the other. Right: they stay one file, or the pickle is refused. The control kills nothing.

**Cause.** `_temporary` and `_copied_map` (_worker/checkpoint/pickle/files.py) make a new file or anonymous memory for each object, and nothing groups them by inode.

**Fix.** Each such file is one object in the pickle, which its descriptors and its shared maps all name.

**Test.** `tests/bugs/pickles/pickle_parts_the_users_of_a_temporary_file.py`.
