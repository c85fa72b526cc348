# Bug F6: fixed.
"""An actor that saves itself has no snapshots. Its call forks a child that adds to a large map, and the worker dies.
The replay's child silently added again. Right: the call raises or returns, the count is one, and the actor lives."""

import multiprocessing

from harness import *
from tools.large_maps import *
from tools.pauses import *


def add(grid):
    grid[0] += 1
    stall(grid)


@ray.remote
class Counter:
    def __upwell_save__(self):
        return None

    def __upwell_restore__(self, _):
        pass

    def count(self, path):
        grid = np.memmap(path, np.int64, "r+")
        (child := multiprocessing.get_context("fork").Process(target=add, args=[grid])).start()
        child.join()

    def ping(self):
        return "pong"


def main():
    start()
    grid, counter = new_grid(path := folder("map") / "grid"), Counter.remote()
    result = counter.count.remote(path)
    strike(grid, lambda it: it[0])
    print(said := outcome(result))
    is_told = said is None or said.startswith("NondeterminismError")
    return differs("count", (is_told, int(grid[0]), outcome(counter.ping.remote())), (True, 1, "pong"))


run(main)
