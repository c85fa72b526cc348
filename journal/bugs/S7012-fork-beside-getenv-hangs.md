# S7012: fork beside getenv hangs

**Found by** a tester of 0.3.0. HANG, with no fault: a task's forked child stops for good at its first look at `os.environ`. One thread of the task is in a native library that keeps calling `getenv`. The main thread forks children, which read one variable and end. One in some hundreds never ends, so a `Pool` or a `join` would wait for ever. The library here does nothing else, so a real one would meet this far less often. Right: every child ends, as in plain Python (the control).

**Cause.** The hook for `getenv` takes the lock `FORMER` (recorder/src/inputs/variables.rs:98) with no interpreter lock, so a fork can find it held. The child's `os.environ` takes the same lock, and nothing resets it in a fork. `gdb` shows the child waiting there.

**Fix.** Every static lock in the crates with hooks starts afresh in a fork that finds it held, and clippy refuses any other. See [the decision](../state-for-hooks.md).

**Test.** `tests/bugs/processes/fork_beside_getenv_hangs.py`.
