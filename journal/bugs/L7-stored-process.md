# L7: a stored `psutil.Process()` raised after a restore

**How it showed.** An actor kept one to watch its own memory. Restored from an image, it raised `NoSuchProcess` in every call.

**Cause.** An image comes back under a new PID, and the library had kept the old one.

**Fix.** The PID of the process that an image was taken of stands for the restored one, in `/proc` and in `os.kill` and its kin, as a recorded PID does.

psutil also compares the time at which a process began, so `is_running()` was still false, and `cpu_affinity()` raised. A `psutil.Process` that stood for the old process is now made to stand for the new, after an image
(`_worker/snapshots/own_process.py`) and in a pickle.

**Tests.** `snapshot_keeps_old_process.py`.

**Cost.** A restore of a process that has imported psutil looks once through its objects. Not measured.

## Still open

C code that has kept the PID is not seen: `c_keeps_old_pid.py`. Only a privileged process can choose its PID, which may be taken on the next machine.

No engine can mend the general case. The kept number is plain memory, and on the next machine it may belong to a process that the actor also has dealings with. A `kill` of that number is then the same system call
whichever is meant. The C library's `kill` could be made to guess, as `os.kill` does, by [a detour](K54-restore-undoes-anothers-writes.md). That was not tried: no real library has been seen to need it.
