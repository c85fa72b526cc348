# Bug F6: open, now and then.
# Symptom: "counts: got [1, 3], expected"
"""An async actor counts in a memory map of 64 MB, and dies in a call that has added one. That is added again. Right: it
counts each call once."""

from harness import *
from _tools import *


@ray.remote
class Grid:
    def __init__(self, path):
        self.grid = np.memmap(path, np.uint8, "w+", shape=64 << 20)

    async def add(self, pause=None):
        self.grid[0] += 1
        if pause:
            pause()
        return int(self.grid[0])


def main():
    start()
    grid = Grid.remote(folder("maps") / "grid")
    first = get(grid.add.remote())
    second = grid.add.remote(pause := Pause(DIR))
    pause.kill_worker()
    return differs("counts", [first, outcome(second)], [1, 2])


run(main)
