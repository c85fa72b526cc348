# Bug F6: fixed.
"""A task stores to a large map and dies, after something that used to end the map's protection or to get round it.
Right: the file is as one run would have left it."""

import ctypes
import faulthandler
import functools
import mmap

from harness import *
from tools.large_maps import *
from tools.pauses import *

FAR = 100_000


def after_a_fork(grid):
    if not (child := os.fork()):
        os._exit(0)
    os.waitpid(child, 0)
    grid[0] += 1
    stall(grid)


def with_another_handler(grid):
    faulthandler.enable(sys.__stderr__)
    signal.signal(signal.SIGSEGV, signal.SIG_DFL)
    grid[0] += 1
    stall(grid)


def by_two_maps(grid):
    other = np.memmap(grid.filename, np.int64, "r+")
    grid[0] += 3
    other[0] = grid[0] + other[0] - 5
    stall(grid)


def with_its_file_open(grid):
    with open(grid.filename, "r+b") as file, mmap.mmap(file.fileno(), 4096) as memory:
        memory[0] += 1
        stall(grid)


def beside_a_write(grid):
    with open(grid.filename, "r+b", 0) as file:
        grid[0] += 2
        file.seek(8)
        file.write(b"\1")
        grid[0] -= 2 * grid[1]
        stall(grid)


def beside_a_reader(grid):
    reader = np.memmap(grid.filename, np.int64, "r")
    grid[0] += 3
    grid[0] = reader[0] - 2
    stall(grid)


def by_a_map_of_cs(grid):
    library = ctypes.CDLL(None)
    library.mmap.restype = ctypes.POINTER(ctypes.c_int64)
    file = library.open(os.fsencode(grid.filename), os.O_RDWR)
    words = library.mmap(None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, None)
    library.close(file)
    words[0] += 1
    stall(grid)
    library.munmap(words, 4096)


def at_a_random_place(grid):
    grid[0] += 0
    grid[np.random.default_rng().integers(2000)] += 1
    stall(grid)


def under_a_flag(grid):
    grid[1] = 1
    stall(grid)
    grid[0], grid[1] = 1, 0


def after_a_wait(ref, grid):
    found = int(grid[FAR])
    ray.get(ref)
    grid[FAR] = found + 1
    stall(grid)


@ray.remote
def store(way, path):
    way(np.memmap(path, np.int64, "r" if way.__name__ == "by_a_map_of_cs" else "r+"))


def main():
    start()
    ways = after_a_fork, with_another_handler, by_two_maps, with_its_file_open
    ways += beside_a_write, beside_a_reader, by_a_map_of_cs
    waiting, wrong = functools.wraps(after_a_wait)(functools.partial(after_a_wait, ray.put(0))), {}
    for way in *ways, at_a_random_place, under_a_flag, waiting:
        grid = new_grid(path := folder(way.__name__) / "grid")
        result = store.remote(way, path)
        strike(grid, lambda it: it[: FAR + 1].sum() == 1)
        if (found := (outcome(result), int(grid[: FAR + 1].sum()))) != (None, 1):
            wrong[way.__name__] = found
    return differs("wrong sums", wrong, {})


run(main)
