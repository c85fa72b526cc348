# R7500: a native thread's first hook enters `malloc`

**Found by** the test that makes each hooked call from inside `malloc`. A preloaded allocator opens an ordinary file in a native thread's first allocation, and is called again from within that. One that holds a lock there would hang. No real allocator is known to: they read only `/proc` and `/sys`, and do that once.

**Cause.** The hook for a file allocates, and the engine's allocator keeps a variable for each thread. The loader makes room for a library's thread variables at their first use, by `malloc`.

**Fix.** None. Static room for those variables would make the import fail once other libraries had used up the loader's small reserve. To touch them as each thread starts needs a frame of ours beneath every native thread, by a hook for `pthread_create`. That was not tried.

**Test.** `tests/bugs/libraries/first_hook_of_a_thread_enters_malloc.py`.
