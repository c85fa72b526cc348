# F79: a replay writes again to a file that was made by `io.FileIO` itself

**How it showed.** A task appended to `io.FileIO(path, "a")` eight times, and died after four. The file had twelve. One that counted files by `os.fwalk` was given the later counts.

**Cause.** That class opens its file in C, without `open`. And a path that is relative to a descriptor, by `dir_fd`, is not recorded.

**Fix.** The class's own `__init__` is replaced, and gives it the same opener as `open` has (`_worker/inputs/files.py`). To put another class in its place would have made `isinstance` false for every file.
What is asked for by a folder's descriptor is logged under that folder's path (`_worker/inputs/folders.py`). Openings, questions and changes had to be done together, since a replay that left out one kind would trip over the rest.

A first version hid the caller of `open` from its `opener`, so `NamedTemporaryFile` was no longer recorded. `test_no_way_of_changing_a_file_undoes_later_work` caught that.

**Tests.** `tests/bugs/files/raw_file_is_appended_to_twice.py` and `work_by_a_folders_descriptor_is_repeated.py`.

**Cost.** One more call of Python for every file that a worker opens. Work by `dir_fd` now waits for the same saves as work by path.

**Still open** for a subclass of `io.FileIO` (`tests/bugs/files/subclass_of_raw_file_appends_twice.py`). The recorder's methods are set on the object, where they would hide the subclass's own,
and `super().write` would pass them by. To replace the methods of the class itself, and so slow every file, has not been tried.
