# Bug F4450: fixed.
"""A task appends a few lines and returns at once, and the file refuses the last of them, as at a quota. Its result
came with those missing. Right: it comes once the file has them all, even through its node's death."""

import resource

from tools.hosts import *

LIMIT_BYTES, ROOM_LINES, LINES = 1 << 30, 3, 5


@ray.remote
def trace(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    for _ in range(LINES):
        os.write(descriptor, b"line\n")


def set_limit(host, size_bytes):
    """It is the node that makes the appends."""
    resource.prlimit(host.process.pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))


def lines_at_end(host, fault):
    CONTROL or set_limit(host, LIMIT_BYTES)
    with open(path := Path(new_scratch(), "trace"), "wb") as file:
        file.truncate(LIMIT_BYTES - ROOM_LINES * 5)
    task = trace.remote(path)
    assert wait_until(lambda: path.stat().st_size >= LIMIT_BYTES, 30)
    fault()
    if not ray.wait([task], timeout=2)[0]:
        set_limit(host, resource.RLIM_INFINITY)
    get(task)
    return (path.stat().st_size - LIMIT_BYTES) // 5 + ROOM_LINES


def main():
    host = Host(1)
    host.prefix = ["env", "--ignore-signal=XFSZ", *host.prefix]
    connect(host.found("--copies", 1), host)

    def restart():
        kill_nodes(host)
        host.prefix = ["prlimit", f"--fsize={LIMIT_BYTES}:unlimited", *host.prefix]
        host.start()

    return differs([lines_at_end(host, lambda: None), lines_at_end(host, restart)], [LINES, LINES])


run(main)
