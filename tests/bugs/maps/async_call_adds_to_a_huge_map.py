# Bug F6: fixed.
"""An async actor counts in a memory map of 64 MB, and dies in a call that has added one. That is added again. Right: it
counts each call once."""

from harness import *
from tools.pauses import *


@ray.remote
class Grid:
    def __init__(self, path):
        self.grid = np.memmap(path, np.uint8, "r+")

    async def add(self, stalls=False):
        self.grid[0] += 1
        while stalls and not self.grid[1]:
            pass
        return int(self.grid[0])

    async def pid(self):
        with ray.unrecorded(saves=False):
            return os.getpid()


def main():
    start()
    seen = np.memmap(path := folder("maps") / "grid", np.uint8, "w+", shape=64 << 20)
    grid = Grid.remote(path)
    pid, first = get([grid.pid.remote(), grid.add.remote()])
    time.sleep(0.5)  # An output snapshot may follow a reply.
    second = grid.add.remote(stalls=True)
    until(lambda: seen[0] == 2)
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    seen[1] = 1
    return differs("counts", [first, outcome(second)], [1, 2])


run(main)
