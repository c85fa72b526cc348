# F79: a replay writes again to a file that was made by `io.FileIO` itself

**How it showed.** A task appended to `io.FileIO(path, "a")` eight times, and died after four. The file had twelve. One that counted files by `os.fwalk` was given the later counts.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** That class opens its file in C, without `open`. And a path that is relative to a descriptor, by `dir_fd`, is not recorded.

**Fix.** What is asked for by a folder's descriptor is logged under that folder's path (`_worker/inputs/folders.py`). Openings, questions and changes had to be done together, since a replay that left out one kind would trip over the rest.

**Test.** `tests/bugs/files/work_by_a_folders_descriptor_is_repeated.py`.

**Cost.** Work by `dir_fd` now waits for the same saves as work by path.

**`io.FileIO` itself** (`tests/bugs/appends/raw_file_is_appended_to_twice.py`). To put another class in its place would make `isinstance` false for every file that `open` returns.
So the class's own `__init__` is replaced, to give it the same opener as `open` has (`_worker/inputs/raw_files.py`). A first attempt at that was undone, since `io.FileIO(path, "a").write(data)` raised `EBADF`.
[F71](F71-unbuffered-file-closed-too-soon.md) has since cured that. A subclass's own methods still come first, and reach the recorder by way of the class's.

Every file that a worker opens now costs one more call of Python. Not measured. Five tests had used `io.FileIO` for what is not recorded, and now use `_io.open`.
