# Bug F2103: fixed.
"""Tasks and actors change files, and power fails while each is at another system call. Their disk comes back without
what it had not synced. The log is on another, so its syncs do not help. Right: each ends as in plain Python."""

from tools.hosts import *
from tools.traced_sweep import sweep


def main():
    host, data = Host(1), Host(2).real_disk()
    connect(host.found("--copies", 1), host)
    for root in (roots := [f"{data.disk}/here", f"{data.disk}/there", f"{DIR}/reports"]):
        os.mkdir(root)
    sh(f"sync -f {data.disk}")
    return sweep("append_equal_lines task", roots, "hold", lambda: (power_off(host), drop_unsynced(data), host.start()))


run(main)
