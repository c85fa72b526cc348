# Bug F6: fixed.
"""A task's child process adds to the large map that it has inherited, and the task dies. That was added again. Right:
it is added once."""

import multiprocessing

from harness import *
from tools.large_maps import *
from tools.pauses import *


def add(grid):
    grid[0] += 1
    stall(grid)


@ray.remote
def count(path):
    grid = np.memmap(path, np.int64, "r+")
    (child := multiprocessing.get_context("fork").Process(target=add, args=[grid])).start()
    child.join()
    return int(grid[0])


def main():
    start()
    grid = new_grid(path := folder("map") / "grid")
    result = count.remote(path)
    strike(grid, lambda it: it[0])
    return differs("count", outcome(result), 1)


run(main)
