# K862: a library's thread could use the session before a restore had taken it over

**Found by** restoring actors that keep children. The worker panicked with "a worker's session ends with its connection".

**Cause.** A restored process's threads ran at once, while the one that had taken the image had yet to take over the session, reopen files and take their locks. After a cut even the main thread did.

**Fix.** The others are held until that is done (`crates/recorder/src/restored_threads.rs`). Each stops at its next call of a Python function, by a frame evaluator that is set only meanwhile,
or as it uses the session, reads a clock, or names a file to the kernel. Threads are now also judged by their frames at the very pause, since one could enter the engine just after the check.

**Given up.** To leave them in the handler in which they were stopped is simpler, but one may have the heap's lock. And one that has asked for the interpreter makes its holder wait until it takes it.
A thread that is held may still have a lock that a hook needs. So all go on if the restoring thread stays in one wait for a lock for 5 s.

**Tests.** `tests/recovery/test_restored_threads.py`. Before the fix a thread made 224 calls during one hook.

**Cost.** One load of a flag at each of those places. Not measured.
