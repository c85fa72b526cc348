# F13: a replay's native code read and wrote the present files

**How it showed.** A task merged Parquet files into a table, and its replay wrote an old table over the new one, in silence. A task that edited a robot's XML was given the last
version by MuJoCo in every round. And the replay of a `joblib.Memory` found hits where it had missed, and left out a call.

**Found by** [the fifth audit of ordinary programs](../audits.md#ordinary-programs).

**Cause.** Those libraries open a file by its name, in C++. joblib keeps its function's source in a `.py` file, and no package's reading of one was recorded.

**Fix.** The common writers are requests, as `torch.save` is. The common readers have the file recorded first, and a replay gives them a copy if it has changed
(`_worker/inputs/native_files.py`). Only `inspect` and `linecache` now read source unrecorded.

**Tests.** `test_mujoco_is_given_the_model_that_it_read`, `test_a_package_is_given_the_source_file_that_it_kept_as_data`.

**Cost.** Such a file is read twice, and kept if it has up to 32 MB.

**Any other writer.** A task that added episodes to a file by h5py added them all again. Native code that opens a file for writing, and does not begin it afresh, is now
[noticed](R8-actor-dies-of-its-replay.md#what-cannot-be-recorded-is-noticed). A savepoint goes ahead of the task's next call or item, and a checkpoint with an actor's reply. That takes 60 ms or more.
The test is `tests/bugs/appends/native_code_appends_twice.py`.

A savepoint ahead of every output had been tried, and broke a commoner program. A task wrote a scratch file by C, made a call, and read the file after its disk was lost.
A replay from the beginning writes that again, and the savepoint did not. Now the files' names are known, so no such savepoint is kept unless other machines have them too,
and one is passed over if their disk has gone all the same (`scratch_on_a_lost_disk_is_made_again.py`).

A task that makes no calls is saved as soon as the file is closed (`native_code_appends_between_pauses.py`). With a savepoint after every close, 300 quick appends by h5py took 34 s and not 0.2,
and a death while one was being written still repeated a row: 4 runs of 10, against all 10 before, with about ten rows each. So these take half of a task's time at most, and a short task has none for its first write.

**Still open.** What was written since the last savepoint is written again (`native_code_appends_twice_without_a_call.py`), and so is all of it if the task has threads, or keeps the file open.
So it is while the task has [a scratch file](F95-savepoint-loses-scratch-files.md).
No savepoint can close that gap. The file would have to be put back as it was, as an actor's locked one is. [That was tried](K12-library-keeps-a-locked-file.md#an-undo-log-was-tried-and-taken-out), and lost rows. And other native readers see the present file.

**The later fix.** What a step's own thread does natively is [on the tape](../native-files.md) (`h5py_appends_through_kills.py`). That also ends a race in `native_code_appends_between_pauses.py`: a savepoint that took longer than the pause between two appends put off the next.
DuckDB and LMDB in a task are still open (`task_adds_to_databases_twice.py`).

**Those now have [a cut ahead of each write](../covered-changes.md)** (`unlogged_writes_are_made_once.py`). What is left is a job that can have no cut (`task_with_no_output_snapshots_adds_rows_twice.py`), or that has waited too long for them.

That limit has gone. And a library that keeps the interpreter while its thread writes is now [made to lend it](../covered-changes.md) (`library_keeps_the_interpreter_while_it_writes.py`).
A job with no cut now fails before it repeats such a write (`job_with_no_output_snapshots_repeats_nothing.py`). That costs a program whose repeat would have been harmless.

**A native thread's appends** to a log are now named in the input log too, and their repeat is warned of (`tests/interception/test_unsaved_changes.py`). So is each change that no input log has, in a recovered actor that can have no cuts, if it comes between calls.

**Updates to a file that Python had begun,** by native reads and writes, were repeated in silence if there could be no cut. Such a write now leaves an attribute until the file is closed. A replay that finds it sets the file aside, and makes it again from its beginning (`files/gpu_work_counts_in_a_file_twice.py`).
An actor that had the file open in its pickle still repeats its last call's updates, now with a warning.

## With no snapshot

A task or a call in progress now [raises](../raising-on-divergence.md) ahead of a native change that it had made before, with a GPU too, and for a log's line or a store as well (`tests/interception/test_unsaved_changes.py`).

**An answered call's repeat is given up.** With a GPU no snapshot can be had. A library's thread may have died just before its append, or just after, beside another process's equal line: both leave the same log and disk, so to leave it out would lose lines.
To end the actor instead [was tried](F11-children-run-again.md#given-up-a-command-that-was-under-way-and-an-answered-call) at the door that these changes share with children's.
