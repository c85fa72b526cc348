# Bug F6: fixed.
"""An actor that saves itself has no snapshots. Two of its calls add to a map and are answered, and its worker dies.
They added again if its hook had made the map anew, and so did their forks and threads if it could not be saved at all.
Right: the count is two, and a third call makes it three."""

import multiprocessing
import threading

from harness import *
from tools.large_maps import *
from tools.pauses import *


def add(grid):
    grid[0] += 1


def add_in_fork(grid):
    (child := multiprocessing.get_context("fork").Process(target=add, args=[grid])).start()
    child.join()


def add_beside_fork(grid):
    """Its reply shows a store of the fork's to a block that the call has stored to as well."""
    grid[1] += 1
    add_in_fork(grid)
    return int(grid[0])


def add_in_thread(grid):
    (thread := threading.Thread(target=add, args=[grid])).start()
    thread.join()


class Saver:
    def __init__(self, path):
        self.path, self.grid = path, np.memmap(path, np.int64, "r+")

    def __upwell_save__(self):
        return self.path

    def __upwell_restore__(self, path):
        self.__init__(path)

    def count(self, way):
        return way(self.grid)


class AsyncSaver(Saver):
    async def ping(self):
        pass


class Unsaved(Saver):
    def __upwell_save__(self):
        raise TypeError("it cannot be saved")


def main():
    start()
    maps, counts = folder("maps"), []
    for cls, way, words in [
        (Saver, add, 512),
        (Saver, add, WORDS),
        (Saver, add_in_thread, WORDS),
        (AsyncSaver, add, WORDS),
        (Unsaved, add_in_fork, WORDS),
        (Unsaved, add_beside_fork, WORDS),
        (Unsaved, add_in_thread, WORDS),
    ]:
        grid = np.memmap(path := maps / str(len(counts)), np.int64, "w+", shape=words)
        counter = ray.remote(num_cpus=0)(cls).remote(path)
        for _ in range(2):
            get(counter.count.remote(way))
        strike(grid, lambda _: True)
        get(counter.count.remote(way))
        counts.append(int(grid[0]))
    return differs("counts", counts, [3] * len(counts))


run(main)
