# F13: a replay's native code read and wrote the present files

**How it showed.** A task merged Parquet files into a table, and its replay wrote an old table over the new one, in silence. A task that edited a robot's XML was given the last
version by MuJoCo in every round. And the replay of a `joblib.Memory` found hits where it had missed, and left out a call.

**Cause.** Those libraries open a file by its name, in C++. joblib keeps its function's source in a `.py` file, and no package's reading of one was recorded.

**Fix.** The common writers are requests, as `torch.save` is. The common readers have the file recorded first, and a replay gives them a copy if it has changed
(`_worker/inputs/native_files.py`). Only `inspect` and `linecache` now read source unrecorded.

**Tests.** `test_mujoco_is_given_the_model_that_it_read`, `test_a_package_is_given_the_source_file_that_it_kept_as_data`.

**Cost.** Such a file is read twice, and kept if it has up to 32 MB.

**Still open.** Any other native code that opens a file in a task, such as h5py's: `tests/bugs/files/native_code_appends_twice.py`. An image before each output, whenever the kernel
has counted such a read, would still repeat what was written since the last output. And no image holds a file that is open for update.
A savepoint ahead of every output was tried, and made that program right, for 0.1 to 0.8 s an output. But it broke a commoner one. A task wrote a scratch file by C, made a call, and read the file after its disk was lost.
A replay from the beginning writes that again. The savepoint did not, and the task raised `FileNotFoundError`. The kernel's count says neither which file was written, nor whether it was appended to.
