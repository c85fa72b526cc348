# Bug F941: fixed.
"""A plain actor's constructor makes a map of 48 MB, and each call adds to it. A call whose worker is killed after its
stores makes them again. Right: each call adds once."""

from harness import *
from tools.pauses import *


@ray.remote
class Grid:
    def __init__(self, path):
        self.grid = np.lib.format.open_memmap(path, "w+", "i8", (6_000_000,))

    def add(self, pause=None):
        self.grid[::100_000] += 1
        if pause:
            pause()
        return int(self.grid[0])


def main():
    start()
    grid, replies = Grid.remote(folder("grid") / "grid.npy"), []
    for name in "abc":
        replies += [get(grid.add.remote()) for _ in range(20)]
        ref = grid.add.remote(pause := Pause(folder(name)))
        pause.kill_worker()
        replies.append(get(ref))
    return differs("replies that differ", [it for it in enumerate(replies, 1) if it[0] != it[1]], [])


run(main)
