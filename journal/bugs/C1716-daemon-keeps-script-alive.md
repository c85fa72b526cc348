# C1716: a daemon thread's executor kept its script from ending

**Found by** the tester of the fixes to plain use. The fix for [C1101](C1101-executor-drops-calls.md) brought it.

**Cause.** The exit waited until no call was left, and the thread kept adding more.

**Fix.** The wait ahead of Python's joining of threads ends once a daemon thread submits. During the last wait such a thread is refused, as by Python's own executors.

**Test.** `tests/bugs/libraries/daemon_thread_with_executor_blocks_exit.py`.
