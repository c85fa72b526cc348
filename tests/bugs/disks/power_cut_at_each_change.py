# Bug F1511: fixed.
# It takes a minute or so.
"""Tasks move, copy, rotate and commit, and power fails while each is at another system call. The machine comes back
without what it had not synced. Right: each ends as it would in plain Python."""

from tools.hosts import *
from tools.sweeping import sweep


def main():
    host = Host(1).real_disk()
    connect(host.found("--copies", 1), host)
    for root in (roots := [f"{host.disk}/here", f"{host.disk}/there", f"{DIR}/stops"]):
        os.mkdir(root)
    sh(f"sync -f {host.disk}")
    return sweep(roots, lambda: (cut_power(host), host.start()))


run(main)
