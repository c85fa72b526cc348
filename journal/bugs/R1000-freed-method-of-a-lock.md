# R1000: a worker crashes as a task with threads ends

**How it showed.** In the benchmark of the rate on 2,000 nodes, 106 workers died of `SIGSEGV` in under four minutes. Others lost the thread that takes their cuts, with `'bytes' object has no attribute '__get__'`. No test on one machine had shown it.

**Cause.** While a task has threads, the methods of Python's locks are replaced in their types' dictionaries. To put the real ones back freed ours, and only the next statement cleared the interpreter's cache of lookups, which does not own its entries.
The cuts' thread takes a lock just as a task ends. If it got the GIL between those two statements, it used freed memory.

**A wrong guess.** A quarter of the crashes were in the next task, as it loaded its code, which looked like a second bug. The one such worker that we followed had raised that error first, so its heap was already damaged.

**Fix.** Six places changed a native type in this way. They now share one function, which keeps the old attributes until the cache is cleared. Its test is `tests/interception/test_native_types.py`.
