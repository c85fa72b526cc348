# Bug F6: fixed.
"""A task forks two children in turn, and each adds one to a small map. The node dies while the second lives. The task
went on from the snapshot after the first, whose next fork had the file itself. Right: 2."""

import mmap
import multiprocessing

from tools.shared_folder import *


def add(memory, seconds):
    memory[0] += 1
    time.sleep(seconds)


@ray.remote
def count(path):
    with open(path, "r+b") as file:
        memory = mmap.mmap(file.fileno(), 0)
    for seconds in 0, 4:
        (child := multiprocessing.get_context("fork").Process(target=add, args=[memory, seconds])).start()
        child.join()


def main():
    _, doomed, _ = cluster()
    (path := Path(SHARED, "counter")).write_bytes(bytes(4096))
    done = on(doomed, count).remote(str(path))
    until(lambda: path.read_bytes()[0] == 2)
    kill(doomed)
    get(done)
    return differs(path.read_bytes()[0], 2)


run(main)
