# F690: a job's files were not as it had left them, on its next machine

**Found by** `python -m chaos.ordinary --libraries`, on machines with disks of their own.

| How it showed | Cause | Fix |
|---|---|---|
| An actor that had called `os.makedirs(..., exist_ok=True)` could have no snapshot, and died in its replay | A folder that was there already counted as needed, but not as the job's, so nothing carried it | A folder that a job asks for is carried, without what is in it |
| A rebuilt SQLite database had other values of `random()` than had been returned | A statement on a file runs unrecorded, and so did the draw of its seed | Each statement's seed is logged with its outcome |
| A task added a step to its weights twice | A well-known native reader was given the real path of a [displaced](../own-files.md) file | It is given the hidden one |

**Test.** `tests/bugs/disks/rebuilt_files_differ.py`, for the first two.
