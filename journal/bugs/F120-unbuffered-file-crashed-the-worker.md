# F120: on Python 3.12 and later, an unbuffered file crashed its worker

**How it showed.** With no fault, a task opened a file with `buffering=0`. The worker's next read of a file that is not recorded, the engine's own included, was a segmentation fault, and so was each retry's.
On any Python, `open(path, "rb", buffering=0).seek(0, 2)` raised `EBADF`.

**Found** while fixing F85.

**Cause.** The fix of [F71](F71-unbuffered-file-closed-too-soon.md) bound a built-in method by `__get__(raw)`, with no class. From 3.12 the methods of `FileIO` need theirs, and CPython does not check. That fix had also left out `seek` and `fileno`.

**Fix.** The class is given, and those two are bound like the rest (`_worker/inputs/raw_files.py`).

**Test.** `tests/bugs/files/unbuffered_file_is_closed_too_soon.py`, which was run on 3.10, 3.11, 3.12 and 3.13. Only the last two can show the crash.
