# F2190: `pty.fork` could hang beside a snapshot

**Found by** `test_trees.py` on Python 3.14, on a loaded machine.

**How it showed.** An actor stayed in `os.forkpty` for good, beside a thread with no frames.

**Cause.** From 3.13 on, a fork holds the lock of the interpreter's list of threads. The C library's `forkpty` opens its terminal under that lock, and so comes to the output gate, which lends the interpreter if a cut is due. An image's writer then ended, and waited for that lock with the interpreter held.

**Fix.** On those versions `os.forkpty` is `openpty`, `fork` and `login_tty`, so the gate is passed before the lock is taken.

**Test.** `tests/recovery/test_forkpty.py` begins a cut or an image in one of the fork's hooks. Some 200 plain runs never met that moment.
