# Bug R6: fixed.
"""A task asks two mirrors by a ThreadPool's `imap_unordered`, and takes the first to answer. With no fault it waits
for the slow one, since the results come in order. It should get the quick one."""

from tools.tallies import *

from multiprocessing.pool import ThreadPool


def ask(mirror):
    time.sleep({"slow": 5, "quick": 0.01}[mirror])
    return mirror


def fastest():
    with ThreadPool(2) as pool:
        return next(pool.imap_unordered(ask, ["slow", "quick"]))


def main():
    start(1)
    return differs(fastest() if CONTROL else answer(ray.remote(fastest).remote()), "quick")


run(main)
