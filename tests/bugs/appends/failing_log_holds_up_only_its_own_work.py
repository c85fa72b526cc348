# Bug M7307: fixed.
"""A task's last lines are refused, as at a quota. Its whole node then stalled for 30 s, and its result came without
them. If the log was removed to make room, its work waited for ever. Right: other work goes on, the result waits, and it
comes once the file has gone."""

import resource

from tools.hosts import *

LIMIT_BYTES = 1 << 30


@ray.remote
def trace(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    for _ in range(5):
        os.write(descriptor, b"line\n")
    return "done"


def main():
    host = Host(1)
    host.prefix = ["env", "--ignore-signal=XFSZ", *host.prefix]
    connect(host.found("--copies", 1), host)
    resource.prlimit(host.process.pid, resource.RLIMIT_FSIZE, (LIMIT_BYTES, resource.RLIM_INFINITY))
    with open(path := Path(new_scratch(), "trace"), "wb") as file:
        file.truncate(LIMIT_BYTES - 15)
    task = trace.remote(path)
    assert wait_until(lambda: path.stat().st_size >= LIMIT_BYTES, 30)
    other = ray.remote(num_cpus=0)(lambda: "served").remote()
    early = [bool(ray.wait([ref], timeout=seconds)[0]) for ref, seconds in ((other, 20), (task, 3))]
    path.unlink()
    return differs((early, get(task, 10)), ([True, False], "done"))


run(main)
