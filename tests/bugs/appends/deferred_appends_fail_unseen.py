# Bug F3400: fixed.
# It takes a minute or so.
"""A hot loop's file stops taking appends, as at a quota. Its task ends, or reads the file back, with no error and with
lines missing. Right: it waits until the file has them all, even through its worker's or its node's death. One that goes
on appending is given the error."""

import resource

from tools.hosts import *

LIMIT_BYTES = 1 << 30


@ray.remote
def trace(path, count, reads):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    for _ in range(count):
        os.write(descriptor, b"line\n")
    return (os.stat(path).st_size - LIMIT_BYTES) // 5 + 100 if reads else count


def set_limit(host, size_bytes):
    """It is the node that makes the appends."""
    resource.prlimit(host.process.pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))


def begin(host, count, reads=False):
    with open(path := f"{new_scratch()}/trace", "wb") as file:
        file.truncate(LIMIT_BYTES - 100 * 5)
    return Path(path), trace.remote(path, count, reads)


def lines_at_end(host, fault, reads=False):
    CONTROL or set_limit(host, LIMIT_BYTES)
    path, task = begin(host, 300, reads)
    assert wait_until(lambda: path.stat().st_size >= LIMIT_BYTES, 30)
    if not ray.wait([task], timeout=2)[0]:
        fault()
    if not ray.wait([task], timeout=5)[0]:
        set_limit(host, resource.RLIM_INFINITY)
    return get(task), (path.stat().st_size - LIMIT_BYTES) // 5 + 100


def main():
    host = Host(1)
    host.prefix = ["env", "--ignore-signal=XFSZ", *host.prefix]
    connect(host.found("--copies", 1), host)

    def kill_workers():
        for process in psutil.Process(host.process.pid).children(recursive=True):
            if any(it.path.endswith("/trace") for it in process.open_files()):
                process.kill()

    def restart():
        kill_nodes(host)
        host.prefix = ["prlimit", f"--fsize={LIMIT_BYTES}:unlimited", *host.prefix]
        host.start()

    found = [lines_at_end(host, lambda: None, reads=True), lines_at_end(host, kill_workers)]
    set_limit(host, LIMIT_BYTES)
    try:
        get(begin(host, 5000)[1])
    except OSError:
        found.append("raised")
    found.append(lines_at_end(host, restart))
    return differs(found, [(300, 300), (300, 300), "raised", (300, 300)])


run(main)
