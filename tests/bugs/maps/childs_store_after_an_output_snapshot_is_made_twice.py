# Bug F6: fixed.
"""A task with output snapshots forks a child, which adds one to a small map, and the node dies. The process
that went on from the last snapshot gave its fork the file itself. Right: 1."""

import mmap
import multiprocessing

from tools.shared_folder import *


def add(memory):
    memory[0] += 1
    time.sleep(3)


@ray.remote
def count(path):
    with open(path, "r+b") as file:
        memory = mmap.mmap(file.fileno(), 0)
    ctypes.CDLL(None).getrandom(ctypes.create_string_buffer(4), 4, 0)
    child = multiprocessing.get_context("fork").Process(target=add, args=[memory])
    child.start()
    child.join()


def main():
    _, doomed, _ = cluster()
    (path := Path(SHARED, "counter")).write_bytes(bytes(4096))
    done = on(doomed, count).remote(str(path))
    until(lambda: path.read_bytes()[0])
    kill(doomed)
    get(done)
    return differs(path.read_bytes()[0], 1)


run(main)
