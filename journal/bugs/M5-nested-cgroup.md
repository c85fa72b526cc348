# M5: a backlog ignores its node's cgroup

**How it showed.** A node does not see a memory limit that Slurm or systemd has set, so a backlog can kill it.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** The gauge reads only the root of cgroup v2.

**Still open.** `tests/bugs/limits/backlog_ignores_its_cgroup.py` shows it. No fix has been tried.
