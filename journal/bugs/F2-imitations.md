# F2: the imitations lost writes and removed files

**How it showed.** A replayed `np.memmap` mapped a private copy, appends were left out because another task had written equal lines, and `os.walk` ignored pruning.

**Found by** the audit of `d39d859`.

**Cause.** Each compared the disk as it was now with the past, and guessed.

**Fix.** `updates.py`, `growth.py` and the skipping of equal bytes are deleted. Reads, and writes to a file that was not begun empty, are logged by `handles.py`.
Writes are counted in bytes, since a buffer may be flushed at other times. `scandir` is recorded, and the real `os.walk` runs on top.

A file that was opened with `"w"` or `"x"` logs only its closing, which spares a save for every 8 kB. If it was still open at the death, the replay's writes
are kept in memory and made again once it has caught up, since they may have died in the machine's cache.

**Tests.** The programs of F2 in `tests/bugs`, and `tests/recovery/test_outside.py`.

**A hole in that fix.** Writes were kept back for as long as the *step* had logged calls ahead of it, and dropped if the file was closed by then. So a thread that
ran ahead of the others left empty files, and a `multiprocessing.Array`, whose file is named after its process, could not be made. Now nothing is kept back from a file that no earlier attempt
opened, and what was kept is written at the close. `test_threads_write_their_files_while_another_is_still_replaying` and the test after it show both.

**Cost.** See [F1](F1-changes-made-again.md). Each read of a file passes through Python.
