# F79: a replay writes again to a file that was made by `io.FileIO` itself

**How it showed.** A task appended to `io.FileIO(path, "a")` eight times, and died after four. The file had twelve. One that counted files by `os.fwalk` was given the later counts.

**Cause.** That class opens its file in C, without `open`. And a path that is relative to a descriptor, by `dir_fd`, is not recorded.

**Still open.** Nothing has been tried. To put another class in its place would make `isinstance` false for every file that `open` returns.
`open(path, "ab", buffering=0)` and `os.walk` do the same, and are recorded. `tests/bugs/files/raw_file_is_appended_to_twice.py` shows it.
