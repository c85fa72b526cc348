# Bug F3400: fixed.
"""The last lines of a trace are cut off from outside, in the middle of one, and the node is killed at once. Right: the
node does not take that for a power cut, and puts nothing back."""

from tools.hosts import *


@ray.remote
def trace(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for _ in range(300):
        os.write(descriptor, b"line\n")


def main():
    host = Host(1)
    connect(host.found("--copies", 1), host)
    get(trace.remote(path := Path(DIR, "trace")))
    os.truncate(path, size_bytes := 298 * 5 + 2)
    kill_nodes(host)
    host.start()
    get(ray.put(0))
    return differs(path.stat().st_size, size_bytes)


run(main)
