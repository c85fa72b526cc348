# L2206: a threaded actor hangs as the engine looks at its threads

**Found by** CI, once, in L70's program, before any fault.

**How it showed.** The monitor of turns stood in a weak reference's callback, inside `sys._current_frames`. Other threads were just starting or ending.

**Cause.** Python 3.11.7 may start a collection in that function, with its list of threads locked. A finalizer then loses the GIL to a thread that wants the list.

**Fix.** Every look of the engine's goes through `current_frames`, which holds the collector off.

**Test.** `tests/recovery/test_frames.py`, whose program hangs with Python's own function.
