# O4352: a node on a kernel without `pidfd_open` ran nothing

**How it showed.** The node said that it was ready, and every task waited for ever, with a warning that blamed Python.

**Cause.** A node watches and signals its workers by pidfds, which came with Linux 5.3.

**Fix.** It refuses to start, and says what it needs. Plain PIDs would bring back the races that pidfds were chosen to avoid.

**Test.** `deployment/old_kernel_runs_no_task.py`, where a seccomp filter stands in for the kernel.
