# M5: a backlog ignores its node's cgroup

**How it showed.** A node does not see a memory limit that Slurm or systemd has set, so a backlog can kill it.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** The gauge reads only the root of cgroup v2.

**Fix.** There were three readers of cgroups, which disagreed. `link/src/memory.rs` is now the only one. It reads the process's own group and each above it, in both versions, and goes by whichever has the least
left, the machine included. Images ask it too, and so now see a limit of version 1.

**Tests.** `tests/bugs/memory/backlog_ignores_its_cgroup.py` under version 1. Version 2 is tested only on made-up files.
