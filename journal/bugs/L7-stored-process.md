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

## A library that took its process for a fork

ZeroMQ's `send` is silently skipped in what it takes for a fork, so it hung. OpenTelemetry dropped its queue and started a second thread. Three libraries had each been given a repair of their own.

- **Native code is told the IDs that it began with** by `getpid`, `gettid` and a fork's `getppid`, however it asks (`crates/python/src/noise/kept_ids.rs`). Threads' old IDs now work in system calls and under `/proc` too.
  The C library's own calls are told the truth, since it compares that with the senders of signals. A child of `fork` that is given the old number makes way for another.
- **A library that has drawn keys from the kernel is told the truth too.** OpenSSL seeds itself afresh only if the PID changes, and would otherwise use a lost attempt's keys again.
- **A Python library is told the present number, as an `int` that equals all the earlier ones** (`_worker/inputs/pids.py`).
  To record what a package is told was tried. Weights & Biases names a file by its PID, and its replay was then given the dead service's address from that file.
  So it is noise instead, unless the number is only compared.
  To give it the old number for good was not built: `filelock` writes it to a lock file, and other processes would have broken that lock.

The repairs for numexpr, `multiprocessing` and Weights & Biases are gone. The tests are `tests/recovery/test_ids.py` and `fork_is_given_old_pid.py`.

**A wrong guess.** OpenTelemetry still hung. Its thread's append was waiting for a cut, the cut for an image, and the image's writer, as it asked other machines, for that append. The writer's calls now wait for nothing.

## What no engine can mend

After a recovery the process has the number N, where it had O, and O may belong to another process of that machine. A namespace could keep O, but outside that it is just as stale.
One program writes `os.getpid()` to a file, and a process outside the job signals that: it needs N. A second program runs the same instructions, and the other process
compares the file with one from before: it needs O. The job is the same in both, so no engine can serve both.

So two choices are limits, and no longer bugs.

- **The user's own `os.getpid()`** is a plain N, by which programs kill a worker or notice a recovery. The `int` that libraries get would mend a comparison, but break the second use, and `yaml.safe_dump` refuses it.
- **A native library with a pool of keys** is told N, and takes a restore for a fork. We thought that the reuse of keys forced this. It does not: a cut ahead of every write to a socket would make O safe, at a great cost.

## A bare number in a command

Upwell replaces it in a command's text only after `/proc/`, `--pid`, `--parent`, or the `-p` of `ps` and its kin, since elsewhere it may be a count. But a child's signals are held anyway, so one by a former PID that no process has is now sent to the worker (`files/children/former_pids.rs`).
If the code has asked for its PID, or the command's text has that number, the child's paths and its signal 0 are held too. That slows only the commands of recovered work, and was not measured.
The tests are `command_is_given_old_pid.py` and `commands_use_a_replayed_pid.py`.

## A command's other calls

`setpriority`, `sched_setaffinity`, `prlimit`, `pidfd_open` and their kin found no process, or acted on a stranger. So did a `readlink` under `/proc`.
The filter that holds a command's paths now holds each call that has a PID other than 0, and the worker makes one with a former PID in the child's stead, as it does for a displaced path (`files/children/calls.rs`, `commands_calls_take_a_former_pid.py`).
A held call's registers cannot be changed, so those that only the child could make fail with `EPERM`: `ptrace`, `perf_event_open`, and the ones that reach into another's memory. A second reading found 13 commands right, such as `renice` and `taskset`.

## Still open

- **A number that a stranger has by now** may mean either, so a command's call by it fails with `EPERM` (`stranger_has_the_old_pid.py`). Its paths under `/proc` stay the stranger's, since `ps` lists them all.
- **A module that names a file by the PID,** as joblib does for each entry of its cache, makes no noise by asking for it. If it also shows the number, its replay differs.
