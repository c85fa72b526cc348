# Bug S7010: fixed.
"""CRASH, with no fault: a driver's forked child dies of SIGSEGV when it lets go of an array that came from the
cluster. The driver has put a value of over 2 MB, has kept an array that it got, and has called `shutdown()`. It then
forks, as `multiprocessing` does. The child computes new arrays and drops the old one. Right: it ends with 0, as it
does when the driver's `put` was smaller (the control).
"""

import multiprocessing

from tools.small_disks import *


def rescale():
    global table
    versions = [table * factor for factor in range(8)]
    del table
    os._exit(0 if [it.mean() for it in versions] == list(range(8)) else 3)


@ray.remote
def make_table():
    return np.ones(8_000_000)


def main():
    global table
    start()
    ray.put(np.ones(100_000 if CONTROL else 1_000_000))
    table = get(make_table.remote())
    ray.shutdown()
    child = multiprocessing.get_context("fork").Process(target=rescale)
    child.start()
    child.join(30)
    print(f"the child ended with {child.exitcode}, expected 0")
    return child.exitcode != 0


run(main)
