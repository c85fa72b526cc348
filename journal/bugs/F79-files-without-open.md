# F79: a replay writes again to a file that was made by `io.FileIO` itself

**How it showed.** A task appended to `io.FileIO(path, "a")` eight times, and died after four. The file had twelve. One that counted files by `os.fwalk` was given the later counts.

**Cause.** That class opens its file in C, without `open`. And a path that is relative to a descriptor, by `dir_fd`, is not recorded.

**Fix.** What is asked for by a folder's descriptor is logged under that folder's path (`_worker/inputs/folders.py`). Openings, questions and changes had to be done together, since a replay that left out one kind would trip over the rest.

**Test.** `tests/bugs/files/work_by_a_folders_descriptor_is_repeated.py`.

**Cost.** Work by `dir_fd` now waits for the same saves as work by path.

**Still open** for `io.FileIO` (`tests/bugs/files/raw_file_is_appended_to_twice.py`). To put another class in its place would make `isinstance` false for every file that `open` returns.
So the class's own `__init__` was replaced, to give it the same opener as `open` has. That program then passed. But `io.FileIO(path, "a").write(data)` raised `EBADF` with no failure, and the change was undone.
The recorder's methods are set on the object and cannot refer to it, so it is closed before they are called. To replace the methods of the class itself has not been tried. Use `with open(path, "ab", buffering=0)`.
