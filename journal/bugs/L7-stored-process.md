# L7: a stored `psutil.Process()` raised after a restore

**How it showed.** An actor kept one to watch its own memory. Restored from an image, it raised `NoSuchProcess` in every call.

**Cause.** An image comes back under a new PID, and the library had kept the old one.

**Fix.** The PID of the process that an image was taken of stands for the restored one, in `/proc` and in `os.kill` and its kin, as a recorded PID does.

**Tests.** `snapshot_keeps_old_process.py`.

**Cost.** None that was measured.

## Still open

C code that has kept the PID is not seen: `c_keeps_old_pid.py`. Only a privileged process can choose its PID, which may be taken on the next machine, and a library's system calls cannot be caught from
Python. And `psutil` compares the time at which the process began before it signals one, so `is_running()` may be false.

No engine can mend the general case. The kept number is plain memory, and on the next machine it may belong to a process that the actor also has dealings with. A `kill` of that number is then the same system call
whichever is meant.
