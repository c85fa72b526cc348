# Bug F6: open.
# Symptom: "got ('NondeterminismError', 1), expected"
"""A task's fork adds to a map of 400 MB, of which no snapshot has a copy, and the task dies. It raises.
Right: it returns, and the fork has added once."""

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
    return "done"


def main():
    start()
    grid = np.memmap(path := folder("map") / "grid", np.int64, "w+", shape=50 << 20)
    result = count.remote(path)
    strike(grid, lambda it: it[0])
    print(said := outcome(result))
    return differs("count", (said.partition(":")[0], int(grid[0])), ("done", 1))


run(main)
