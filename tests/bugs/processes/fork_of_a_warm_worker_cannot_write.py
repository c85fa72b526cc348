# Bug R2752: fixed.
"""No failure. A task fills a global cache. A later task in the same worker forks a `multiprocessing.Process`, whose
first file change raises `SessionLost`. `--control` leaves the cache empty."""

import multiprocessing

from harness import *

CACHE = {}


def write(path, i):
    with open(path, "a") as file:
        file.write(f"{i}\n")


@ray.remote
def task(path, i):
    if not CONTROL:
        CACHE[i] = i
    child = multiprocessing.get_context("fork").Process(target=write, args=[path, i])
    child.start()
    child.join()
    return child.exitcode


def main():
    start(1, 1)
    path = Path(DIR, "lines")
    statuses = [get(task.remote(str(path), i)) for i in range(4)]
    return differs([statuses, path.read_text().split()], [[0] * 4, list("0123")])


run(main)
