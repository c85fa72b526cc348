# K357: on Python 3.10, saving a thread's frame can crash the interpreter

**How it showed.** The look for a line to resume at (`_worker/overlap/frames.py`) was run on the standard library's functions. On Python 3.10.13 it ended in a segmentation fault in one file, at `MimeTypes.readfp`.
It did not on 3.11, 3.12 or 3.13.

**Found by** an author of other fixes, while fixing K6. It is older than that fix.

**Cause.** The crash is in the assignment to `f_lineno`, by which the interpreter is asked whether it can jump there. Why has not been traced.

**Still open.** `checkpoints/pickle_of_a_thread_crashes_python.py` has a function at which the look crashes on 3.10. The whole program has been run only on 3.11, where it is right. No fix has been tried.
