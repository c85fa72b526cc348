# K357: on Python 3.10, saving a thread's frame can crash the interpreter

**How it showed.** The look for a line to resume at (`_worker/overlap/frames.py`) was run on the standard library's functions. On Python 3.10.13 it ended in a segmentation fault in one file, at `MimeTypes.readfp`.
It did not on 3.11, 3.12 or 3.13.

**Found by** that run, while K6 was being fixed. It is older than that fix.

**Cause.** Before a jump, 3.10 works out which blocks each instruction is in. It does not see that `break` pops its `for`, so all that follows one counts as inside that loop.
If an outer `while` leads from there back to the function's first instruction, a jump from that pops an iterator off an empty stack.

**Fix.** On 3.10, a function that begins with a loop, and has a `for` that can be left by a jump, is not resumed. Its actor has images or replays instead.
Of 1,473 functions with a `for` in part of the standard library, that rules out two, and the look no longer crashes on any.

**Test.** `pickles/pickle_of_a_thread_crashes_python.py`, on 3.10. `make test-pythons` runs it there.
