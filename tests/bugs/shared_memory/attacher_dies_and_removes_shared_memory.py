# Bug K140: fixed.
"""One actor makes a segment of shared memory and another attaches it. The second one's worker dies, and Python's
tracker removed the segment, so it could not come back. Right: each sees all writes."""

from multiprocessing.shared_memory import SharedMemory

from tools.commands import *


@ray.remote(num_cpus=0)
class Board:
    def __init__(self, name, size=0):
        self.memory = SharedMemory(name, create=size > 0, size=size)

    def add(self, amount):
        self.memory.buf[0] += amount
        return self.memory.buf[0], os.getpid()


def main():
    start(1)
    maker = Board.remote(name := os.path.basename(DIR), 8)
    get(maker.add.remote(1))
    get((other := Board.remote(name)).add.remote(1))
    _, pid = get(other.add.remote(0))
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    found = [get(maker.add.remote(1))[0], get(other.add.remote(0))[0]]
    Path("/dev/shm", name).unlink(missing_ok=True)
    return differs(found, [3, 3])


run(main)
