# Bug F6: fixed.
"""Each call of an async actor forks a child that adds one to a counter in a small map that it inherited. The node dies
in a burst of twelve such calls. Some stores were made twice. Right: the counter is 13, with the first call."""

import asyncio
import mmap
import multiprocessing

from tools.shared_folder import *


def add(memory):
    memory[0] += 1
    time.sleep(0.1)


@ray.remote
class Clerk:
    def __init__(self, path):
        with open(path, "w+b") as file:
            file.truncate(4096)
            self.memory = mmap.mmap(file.fileno(), 0)

    async def count(self):
        child = multiprocessing.get_context("fork").Process(target=add, args=[self.memory])
        child.start()
        child.join()
        await asyncio.sleep(0.02)


def main():
    _, _, doomed = cluster()
    clerk, counter = on(doomed, Clerk).remote(path := f"{SHARED}/counter"), lambda: Path(path).read_bytes()[0]
    get(clerk.count.remote())
    refs = [clerk.count.remote() for _ in range(12)]
    until(lambda: counter() >= 9)
    kill(doomed)
    get(refs, 90)
    return differs(counter(), 13)


run(main)
