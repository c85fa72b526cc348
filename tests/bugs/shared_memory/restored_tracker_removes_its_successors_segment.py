# Bug F7401: fixed.
"""An actor with a segment of shared memory comes back from a snapshot, and is killed again. The resource tracker of
that worker is slow to notice. It then took the segment's name from the next worker. Right: the name stays."""

import contextlib
from multiprocessing.shared_memory import SharedMemory

from harness import *


@ray.remote
class Counter:
    def __init__(self):
        self.memory = SharedMemory(create=True, size=4096)

    def add(self):
        self.memory.buf[0] += 1
        return self.memory.name

    def rest(self):
        time.sleep(0.3)


def tracker():
    def is_one(process):
        with contextlib.suppress(psutil.Error):
            return "resource_tracker" in " ".join(process.cmdline()) and "Counter" in " ".join(
                process.parent().cmdline()
            )

    return until(lambda: next(filter(is_one, psutil.process_iter()), None))


def main():
    start()
    counter = Counter.remote()
    name = get(counter.add.remote())
    for _ in range(12):
        get(counter.rest.remote())
    tracker().parent().kill()
    for _ in range(12):
        get(counter.rest.remote())
    get(counter.add.remote())
    worker = (slow := tracker()).parent()
    CONTROL or slow.suspend()
    worker.kill()
    get(counter.add.remote())
    with contextlib.suppress(psutil.Error):
        slow.resume()
        slow.wait(5)
    path = Path("/dev/shm", name)
    count = path.exists() and path.read_bytes()[0]
    path.unlink(missing_ok=True)
    return differs(count, 3)


run(main)
