# Bug C5: fixed.
"""A function has always been brief. One call of it is killed from outside whenever it runs, as for its memory.
That call runs three times, though it has one retry."""

import ctypes
import _io

from tools.outcomes import *


@ray.remote(max_retries=1, on_divergence="warn")  # It counts its runs by an append.
def work(path):
    if path:
        with _io.open(path, "ab", buffering=0) as file:
            file.write(b"x")
        ctypes.CDLL(None).kill(int(os.readlink("/proc/self")), 9)


def main():
    ray.init(num_cpus=2)
    for _ in range(0 if CONTROL else 200):
        get(work.remote(None))
    answer(work.remote(f"{DIR}/runs"))
    return differs(os.path.getsize(f"{DIR}/runs"), 2)


run(main)
