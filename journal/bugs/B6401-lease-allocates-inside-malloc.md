# B6401: a library's thread hung inside `malloc`

**Fixed.** It needed no failure.

**How it showed.** `jax_evolution` made no progress on a crowded machine, and passed on a quiet one. It was taken for slowness.

**Found by** a like program on four cores beside busy loops. It stood still in XLA's compiler in two runs of two, and gdb showed a thread waiting for an arena's lock that it held itself.

**Cause.** glibc reads a setting of the kernel's the first time that it shrinks a thread's heap, with that heap locked. The net looks at the write lease ahead of such a call, and reads it anew if its last look is 0.25 s old. That read was counted in a thread-local variable, and a library's thread-local variables are allocated at their first use.
On a quiet machine the last look was seldom so old. Any library with threads of its own could meet it.

**Fix.** The count is reached by a `pthread` key, which never allocates, and only in the threads that have asked for it.

**Test.** `tests/bugs/concurrency/native_thread_hangs_in_malloc.py` hung before, and returns now.
