# Bug F3400: fixed.
"""A trace is truncated just after its last line, by its task or from outside, and the node is killed at once. Right:
the node does not take that for a power cut, and puts no line back."""

from tools.hosts import *


@ray.remote
def trace(path, size_bytes):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for _ in range(300):
        os.write(descriptor, b"line\n")
    if size_bytes:
        os.truncate(path, size_bytes)


def main():
    host = Host(1)
    connect(host.found("--copies", 1), host)
    by_task, from_outside = Path(DIR, "by-task"), Path(DIR, "from-outside")
    get([trace.remote(by_task, 299 * 5), trace.remote(from_outside, 0)])
    from_outside.write_text("")
    kill_nodes(host)
    host.start()
    get(ray.put(0))
    return differs([by_task.read_text().count("line"), from_outside.read_text()], [299, ""])


run(main)
