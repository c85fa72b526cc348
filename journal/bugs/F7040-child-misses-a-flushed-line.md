# F7040: child misses a flushed line

**Found by** a tester of 0.3.0. WRONG answer, with no fault: a task's child does not find a line that the task has written and flushed. The task appends a line, flushes it, and sets a `multiprocessing.Event`. Its child then reads the file. From the third line on, the line is not there. Right: the child reads every line, as in plain Python (the control). An actor does the same, and so does a script with no cluster. A `Semaphore` and `os.write` do too.

**Cause, from reading.** From its third line on, an append is deferred to the node, and the worker waits for it only at a system call that others could notice. A semaphore is posted by a store to shared memory. The output gate knows that way out (`interpose::is_exposed`), but recorder/src/inputs/append_runs.rs:138 (`may_defer`) does not ask it. So the rule "what can another process see?" is written twice.

**Fix.** None yet. The tester proposed: defer nothing while the process is exposed, and wait for deferred appends in the call that exposes it.

**Test.** `tests/bugs/appends/child_misses_a_flushed_line.py`.
