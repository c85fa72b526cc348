# Bug F6: fixed.
"""A task's forked child adds one to a counter in a small map whose file is still open. The node dies before the child
has ended. The counter was 2. Right: 1."""

import mmap
import multiprocessing

from harness import *


def add(memory):
    memory[0] += 1
    time.sleep(4)


@ray.remote
def count(path):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        child = multiprocessing.get_context("fork").Process(target=add, args=[memory])
        child.start()
        child.join()


def main():
    start()
    with open(path := f"{DIR}/counter", "wb") as file:
        file.write(bytes(4096))
    done, counter = count.remote(path), lambda: open(path, "rb").read()[0]
    assert any(counter() or time.sleep(0.05) for _ in range(600))
    kill(node_of("tasks", "count"))
    get(done)
    print("the counter is", counter())
    return counter() != 1


run(main)
