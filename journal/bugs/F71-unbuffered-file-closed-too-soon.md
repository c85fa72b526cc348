# F71: an unbuffered file that nobody kept was closed before it was read

**How it showed.** With no fault, `open(path, "rb", buffering=0).read()` raised `EBADF` in a task. So did a `write`.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** The recorder's methods are set on the raw file, and do not refer to it, since a cycle would put off its closing. So it was garbage as soon as the method had been looked up.

**Fix.** Once a step has been given a raw file, the class binds those methods to it at each lookup (`_worker/inputs/raw_files.py`).

**Test.** `tests/bugs/files/unbuffered_file_is_closed_too_soon.py`.

**Cost.** In such a process, one more call of Python for each raw read or write of any file. It has not been measured.
