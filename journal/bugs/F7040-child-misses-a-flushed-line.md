# F7040: child misses a flushed line

**Found by** a tester of 0.3.0. WRONG answer, with no fault: a task's child does not find a line that the task has written and flushed. The task appends a line, flushes it, and sets a `multiprocessing.Event`. Its child then reads the file. From the third line on, the line is not there. Right: the child reads every line, as in plain Python (the control). An actor does the same, and so does a script with no cluster. A `Semaphore` and `os.write` do too.

**Cause.** Whether an append may be deferred did not ask whether the process is exposed, as the output gate does. A semaphore is posted with no system call.

**Fix.** Both ask `is_exposed`. It is asked again after the append has been handed over, since another thread may have exposed the process meanwhile.

**Cost.** Each append of a process that shares memory with a child waits for a save.

**Test.** `tests/bugs/appends/child_misses_a_flushed_line.py`.
