# R1400: a replay read the environment of its new node

**Found by** the tester of the operator's tools.

**How it showed.** After `upwell down`, and `upwell up` from a shell with one other variable, an actor's total went from 50 to 5 in silence. One that had shown the value died.

**Cause.** A worker has its node's environment. To read that makes no system call, so it was neither recorded nor noticed.

**Fix.** Each step logs its first read of each variable, by `os.environ` or by a library's `getenv` (`crates/recorder/src/inputs/variables.rs`). A replay sees that value until the step ends or sets it.
The entries lie aside from the others, so a replay whose library has cached the value does not count as lagging.

**Rejected.** To log the whole environment with each work item would cost kilobytes a task, and put every secret on the disks. For that reason the standard library's search for proxies, which reads every variable, is not recorded.
To set the old values in the replaying process would leave later tasks with another machine's.

**Tests.** `environments/restart_from_another_shell_changes_actors.py`, and `tests/recovery/test_surroundings.py`.

**Cost.** A read takes about 9 µs and not 0.7, on a busy machine, and some 30 bytes for each variable in each step. It brought [X2000](X2000-variables-reach-the-disks.md) and [R2001](R2001-dead-machines-variables.md).

**Limits.** Native code that walks `environ`, and the C library's own reads, such as of `TZ`, see the new node's. So does a child that a replay starts again.
