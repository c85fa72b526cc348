# F13: a replay's native code read and wrote the present files

**How it showed.** A task merged Parquet files into a table, and its replay wrote an old table over the new one, in silence. A task that edited a robot's XML was given the last
version by MuJoCo in every round. And the replay of a `joblib.Memory` found hits where it had missed, and left out a call.

**Cause.** Those libraries open a file by its name, in C++. joblib keeps its function's source in a `.py` file, and no package's reading of one was recorded.

**Fix.** The common writers are requests, as `torch.save` is. The common readers have the file recorded first, and a replay gives them a copy if it has changed
(`_worker/inputs/native_files.py`). Only `inspect` and `linecache` now read source unrecorded.

**Tests.** `test_mujoco_is_given_the_model_that_it_read`, `test_a_package_is_given_the_source_file_that_it_kept_as_data`.

**Cost.** Such a file is read twice, and kept if it has up to 32 MB.

**Any other writer.** A task that added episodes to a file by h5py added them all again. Native code that opens a file for writing, and does not begin it afresh, is now
[noticed](R8-actor-dies-of-its-replay.md#what-cannot-be-recorded-is-noticed). A savepoint goes ahead of the task's next call or item, and a checkpoint with an actor's reply. That takes 60 ms or more.
The test is `tests/bugs/files/native_code_appends_twice.py`.

A savepoint ahead of every output had been tried, and broke a commoner program. A task wrote a scratch file by C, made a call, and read the file after its disk was lost.
A replay from the beginning writes that again, and the savepoint did not. Now the files' names are known, so no such savepoint is kept unless other machines have them too.

**Still open.** What was written since the task's last call or item is written again (`native_code_appends_twice_without_a_call.py`), and so is all of it if the task has threads, or keeps the file open.
Short of a savepoint for each write, that needs the file to be put back as it was, which would undo whatever others had written to it. That has not been tried for tasks. And other native readers see the present file.
