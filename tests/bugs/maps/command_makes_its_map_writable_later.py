# Bug F6: fixed.
"""A task's command maps a file for reading, makes that writable by `mprotect`, and adds to it. The task dies. No
snapshot had gone ahead of that store, so it was made again. Right: once."""

from harness import *
from tools.large_maps import *
from tools.pauses import *

PROGRAM = """
import ctypes, mmap, os, sys, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.POINTER(ctypes.c_long)
words = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, os.open(sys.argv[1], os.O_RDWR), 0)
libc.mprotect(words, 4096, mmap.PROT_READ | mmap.PROT_WRITE)
words[0] += 1
while not words[511]:
    time.sleep(0.01)
"""


@ray.remote
def count(path):
    subprocess.run([sys.executable, "-c", PROGRAM, path], check=True)


def main():
    start()
    grid = np.memmap(path := folder("map") / "grid", np.int64, "w+", shape=512)
    result = count.remote(path)
    strike(grid, lambda it: it[0])
    return differs("count", (outcome(result, 120), int(grid[0])), (None, 1))


run(main)
