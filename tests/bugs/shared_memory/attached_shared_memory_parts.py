# Bug K140: fixed.
"""One actor makes a segment of shared memory and another attaches it. The maker's worker dies, and Python's tracker
removes the segment. The maker comes back with a new one, which the other does not share. Right: each sees all
writes."""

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
    found = []
    for _ in range(2):
        _, pid = get(maker.add.remote(0))
        if not CONTROL:
            os.kill(pid, signal.SIGKILL)
        found += [get(maker.add.remote(1))[0], get(other.add.remote(0))[0]]
    inode = Path("/dev/shm", name).stat().st_ino
    ray.kill(maker)
    assert until(lambda: not Path("/dev/shm", name).exists())
    ray.kill(other)
    assert until(lambda: all(it.inode() != inode for it in os.scandir("/dev/shm")))
    return differs(found, [3, 3, 4, 4])


run(main)
