"""Puts each node in a cgroup of its own, below this process's, as a kubelet does. It needs cgroup v1."""

import contextlib
import os
import re
import signal
from pathlib import Path

import psutil
from harness import DIR, until


class Pods:
    """Version 1 cannot kill a whole group. With `is_killed_whole` it stops the group instead, for somebody else to."""

    def __init__(self, nodes, megabytes, is_killed_whole):
        own = re.search(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())[1]
        self.groups = [Path("/sys/fs/cgroup/memory", own, f"{Path(DIR).name}-{node.id}") for node in nodes]
        for node, group in zip(nodes, self.groups):
            group.mkdir()
            (group / "memory.limit_in_bytes").write_text(str(megabytes << 20))
            (group / "memory.oom_control").write_text(str(int(is_killed_whole)))
            root = psutil.Process(node.process.pid)
            for process in [root, *root.children(recursive=True)]:
                with contextlib.suppress(ProcessLookupError):
                    (group / "cgroup.procs").write_text(str(process.pid))

    def is_any_full(self):
        return any("under_oom 1" in (group / "memory.oom_control").read_text() for group in self.groups)

    def close(self):
        def is_emptied(group):
            members = (group / "cgroup.procs").read_text().split()
            for pid in members:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(pid), signal.SIGKILL)
            return not members

        for group in self.groups:
            until(lambda: is_emptied(group))
            group.rmdir()
