# L7: a stored `psutil.Process()` raised after a restore

**How it showed.** An actor kept one to watch its own memory. Restored from an image, it raised `NoSuchProcess` in every call.

**Found by** the audit of `d39d859`.

**Cause.** An image comes back under a new PID, and the library had kept the old one.

**Fix.** The PID of the process that an image was taken of stands for the restored one, in `/proc` and in `os.kill` and its kin, as a recorded PID does.

psutil also compares the time at which a process began, so `is_running()` was still false, and `cpu_affinity()` raised. A `psutil.Process` that stood for the old process is now made to stand for the new, after an image
(`_worker/snapshots/own_process.py`) and in a pickle.

**Tests.** `snapshot_keeps_old_process.py`.

**Cost.** A restore of a process that has imported psutil looks once through its objects. Not measured.

## A PID that C has kept

It named a process that was gone, or a stranger. The stubs for the C library's `kill`, `open`, `openat` and `fopen` now put the present PID in its place, unless a child has that number (`crates/python/src/noise/former_pids.rs`).
The test is `c_keeps_old_pid.py`. Each such call of a restored process compares a number or a prefix, which was not measured.

## In every call

[The net](../the-net.md) puts the present PID in the place of a former one in each system call that takes one, or a path under `/proc`, however the call is made.

## Still open

A library that compares it with `getpid` takes its process for a fork. And it is stale as a command's bare number: `command_is_given_old_pid.py`. Only a privileged process can choose its PID, which may be taken on the next machine.

No engine can mend the general case. The kept number is plain memory, and on the next machine it may belong to a process that the actor also has dealings with. A `kill` of that number is then the same system call
whichever is meant.
